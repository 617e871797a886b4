"""Child processes that receive the large files of a submission for a store. See journal/external-files.md."""
