"""Reads sample sheets."""
