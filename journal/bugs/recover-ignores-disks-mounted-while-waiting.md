# `recover` ignored disks that were mounted late

A model-run check of the stores and the operator's tools found this. Two stores started before their disks were mounted. `recover`
then called them empty and dropped an acknowledged job.

**Cause.** The planner inspected the disk once, before its wait.

**Fix.** Before each decision and each answer to `recover`, the planner compares the record file's device, inode, size and time
with those it inspected. A change restarts the inspection and voids the operator's choice of a copy. Legacy etcd directories are
compared too. Each poll costs a stat and a directory listing. The cost was not measured.

**Test.** In `tests/cluster/test_store_replacement.py`.
