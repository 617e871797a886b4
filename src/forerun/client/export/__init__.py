"""Writes and verifies a job's ledger and published files."""
