"""The path from a verified attempt to the partition's log."""
