"""Tags, rollback and the commit frontier. Performs no I/O."""
