# A submission deleted a running job's only copies

**Found by** a model-run test of the core.

**How it showed.** Workers with small disks moved 20 outputs with an unnoticed date to the stores. Another job's large file was accepted, and all 20 consumers failed for good.

**Cause.** Schedulers count a checkpoint as a copy, and stores counted it as free space. They evicted checkpoints for a submission, and also in advance, whenever less than twice the reserve was free.

**Fix.** Both spare the checkpoints of a running job once one of its partitions has seen a full, lost or drained worker, or a failover. A submission that does not fit then is refused, with the space that those use.

**Failed attempt.** The first fix spared those of every running job. A model-run test of it showed that a healthy job's redundant checkpoints then fill the stores, and block every submission larger than the reserve.

**Still open.** A write that does not fit otherwise evicts any checkpoint: a result, or the upload of one of several submissions that were admitted together. A store's disk may also be lost.
Making results wait was rejected on paper, because a job whose checkpoints fill the stores could then never publish, and so never free them.

**Cost.** The mark covers a whole job. A submission that is larger than the reserve can be refused until such a job has dropped checkpoints, even those that workers also hold.

**Tests.** `test_submission_evicts_only_checkpoints_of_ended_jobs` and `test_cache_above_its_allowance_keeps_checkpoints_of_running_jobs` in `tests/unit/store/test_checkpoints.py`.
`test_output_that_left_full_workers_survives_the_loss_of_its_checkpoint` and `test_concurrent_submissions_evict_no_only_copy` are expected to fail; the second case also showed on real processes.
