"""What is wrong with a cluster, and a job's history. Stores record it and clients show it. Performs no I/O."""
