"""The edges that cross partitions."""
