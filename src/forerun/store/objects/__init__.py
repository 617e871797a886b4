"""The part of a store that signs, indexes and deletes the objects in a bucket. See journal/bucket.md."""
