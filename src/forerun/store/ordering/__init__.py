"""Keeps the same records on every store. etcd orders the commands, and each store applies and flushes them."""
