"""The job file's schema, and the stored form of a compiled job."""
