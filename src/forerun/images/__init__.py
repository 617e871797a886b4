"""Reads Docker and OCI archives, for the compiler and for workers. See journal/images.md. Everything blocks."""
