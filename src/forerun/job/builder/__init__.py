"""Builds a job in Python."""
