"""A shell in a task's sandbox."""
