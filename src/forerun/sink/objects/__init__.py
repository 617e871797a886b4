"""Large blobs in an S3-compatible bucket, as seen without credentials. docs/sink.md describes the design."""
