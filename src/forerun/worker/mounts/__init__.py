"""Fingerprints of the paths that a job mounts. See journal/mount-fingerprints.md."""
