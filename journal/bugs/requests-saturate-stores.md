# Requests that grew with the partitions saturated the stores

Model-run nights on separate machines found this. With 32 partitions, each store's main process used more than a core, commits ran at about half of the needed rate, and live stores were reported down.

**Cause.** Each partition appended every 0.2 s, and copied each small output at once. Overload then added work: a store whose probe of etcd was slow called itself late, and its callers repeated their requests on the other stores.

**Fix.** Writes go in [rounds](../write-rounds.md), and appends share etcd's entries. A store is late only while etcd orders none of its own entries.

**Cost.** Results are released up to one and a half intervals later: 0.2 s with 2 schedulers, and 1.5 s with 16.

**Tests.** `tests/simulation/test_write_rounds.py`, `tests/cluster/test_store_groups.py`, and `test_store_is_late_only_while_etcd_orders_none_of_its_entries` in `tests/unit/store/test_late_stores.py`.
