"""Gives each command the trees that its job has pinned, whatever this host has. See journal/pinned-trees.md."""
