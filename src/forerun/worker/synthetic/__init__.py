"""Executes synthetic tasks."""
