"""Decides at submission which results of earlier jobs a job may take over. docs/reuse.md is its manual."""
