"""Opens a data directory from before the record file, when etcd held the only copy of the records."""
