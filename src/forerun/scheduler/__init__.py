"""The scheduler process: ownership of partitions, routing and I/O."""
