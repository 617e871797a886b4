"""The worker's state machine: which execution runs when, and what is reported."""
