"""Reads and writes objects in S3-compatible stores. Only the module client needs credentials and imports botocore."""
