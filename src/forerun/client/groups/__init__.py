"""One group of a job, usually a sample: its status, its ledger and its RO-Crate."""
