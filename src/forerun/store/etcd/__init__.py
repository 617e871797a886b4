"""A store's etcd member: its client, its process and its data directories."""
