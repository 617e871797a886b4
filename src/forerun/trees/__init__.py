"""Trees: the system's directories and each mount, as a job pins them. See journal/pinned-trees.md."""
