"""Copies of committed outputs on the stores, which outlast the workers. See journal/checkpoints.md."""
