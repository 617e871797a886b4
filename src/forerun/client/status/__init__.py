"""Answers questions about the cluster, a job, a group or a task."""
