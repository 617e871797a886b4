"""Validates a job and compiles it to partitions."""
