"""What the steps of a job cost, learned from its executions. Performs no I/O."""
