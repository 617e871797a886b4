# A submission deleted a running job's only copies

**Found by** a model-run test of the core.

**How it showed.** Workers with small disks moved 20 outputs with an unnoticed date to the stores. Another job's large file was accepted, and all 20 consumers failed for good.

**Cause.** Schedulers count a checkpoint as a copy, and stores counted it as free space. They evicted checkpoints for a submission, and also in advance, whenever less than twice the reserve was free.

**Fix.** Both spare the checkpoints of a running job once one of its partitions has seen a full, lost or drained worker, or a failover. A submission that does not fit then is refused, with the space that those use.

**Failed attempt.** The first fix spared those of every running job. A model-run test of it showed that a healthy job's redundant checkpoints then fill the stores, and block every submission larger than the reserve.

**Second failed attempt.** The rule was only in the check that a client requests before it uploads. That reserved nothing, so two concurrent submissions passed it, and
their writes evicted any checkpoint (80 MB to 0, found by a model-run test of the schedulers). So did a store that had refused a submission, when it copied the files from the other two.

**The rule now** is in the admission of every write, and follows from its bucket.
- A write to a submission or staging bucket evicts no such checkpoint, whether it is an upload, a forwarded copy or a repair.
- A result evicts one only while the store has no upload in progress and no garbage. Otherwise an upload would fill the disk, and the next small result would evict in its place. The result waits, and its refusal has abandoned uploads collected.
- It then evicts only its shortage. It used to take a further reserve, of up to 512 MiB.

Reserving space for each submission was rejected on paper: it would cover neither repairs nor inline files, and would need an expiry.

**The remainder.** A result that does not fit otherwise evicts any checkpoint, and a store's disk may be lost. So outputs that leave workers are [retained](released-output-has-one-evictable-copy.md).
Making results wait was rejected on paper, because a job whose checkpoints fill the stores could then never publish, and so never free them.

**Cost.** The mark covers a whole job. A submission that is larger than the reserve can be refused until such a job has dropped checkpoints, even those that workers also hold.
Two submissions that fit only alone may both be refused. A store that cannot take another job's files stays `full` until the checkpoints go, and after a restart acknowledges no write until then. Time was not measured.

**Tests.** `test_submission_evicts_only_checkpoints_of_ended_jobs` and `test_cache_above_its_allowance_keeps_checkpoints_of_running_jobs` in `tests/unit/store/test_checkpoints.py`.
`test_concurrent_submissions_evict_no_only_copy` in the same file, and `tests/cluster/test_store_eviction.py` on real stores.
