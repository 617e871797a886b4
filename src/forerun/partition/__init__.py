"""The state machine of one partition of a job: attempts, outputs, rollback and commit. It knows no worker."""
