"""Which worker runs which execution, and which holds which output."""
