"""Which task launches next, and what its workers are sent."""
