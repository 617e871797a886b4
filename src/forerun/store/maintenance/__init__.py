"""Keeps a store's blobs equal to what the catalog references."""
