"""A cache of the committed intermediate outputs of running jobs. See journal/checkpoints.md."""
