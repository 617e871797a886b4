"""What a new owner takes over from the log and from the workers."""
