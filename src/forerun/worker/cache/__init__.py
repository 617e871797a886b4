"""The blobs on a worker's disk."""
