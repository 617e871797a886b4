"""Results of earlier jobs that a partition takes over."""
