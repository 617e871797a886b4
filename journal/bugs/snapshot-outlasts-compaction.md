# A store with a slow link never caught up under load

**Found by** a model's reading of the code. It was shown on real stores with a delayed transfer and a shorter compaction interval, not on a slow network.

**How it showed.** A restarted store was not ready after 120 s, while the others kept committing.

**Cause.** A store copies a snapshot of the records, and then applies etcd's later entries. The leader discarded entries 10 to 20 s after they were durable. After a longer transfer the first
entry was gone, and the store started again with another snapshot.

**Fix.** Before it compacts, the leader asks each store for the revision that it is loading, and keeps the entries from there on. A store names one only from the start of a transfer
until it has caught up, and each attempt names a newer one. A store that is down, or keeps failing, therefore does not make etcd grow.

**Rejected unbuilt.** A longer interval only moves the limit. Compacting up to the position that every store has flushed would let one hanging disk fill etcd.

**Cost.** One request to each store for each compaction. etcd keeps the entries of one transfer's duration. Not measured.

**Test.** `test_store_catches_up_although_its_snapshot_outlasts_the_compaction_interval` in `tests/cluster/test_store_stalls.py`.
