"""Keeps a job to one version of each tool. See journal/donors.md."""
