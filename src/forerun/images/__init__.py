"""Pulls, converts and reads images, for the compiler and for workers. See journal/images.md. Everything blocks."""
