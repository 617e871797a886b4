"""Reads a job's compiled form and its logs from the sink."""
