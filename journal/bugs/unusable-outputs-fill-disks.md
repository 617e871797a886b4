# Outputs that no task could use filled the workers' disks

**Found by** a model-run check of the core, in 4 of 4 runs without a fault.

**How it showed.** A cohort's intermediates held a day stamp and exceeded the disks, so some were evicted. Midnight passed before their last
consumers ran. The job stopped at 89 to 99 of 109 commits, and every cached file had the new day's stamp.

**Cause.** A recomputation runs twice under the real clock before the original one is restored. Workers held those mismatched outputs until the
consumer's commit, which needed their space. Disk pressure considered only holds with the task's current digest. The simulator showed the same
stall for stale outputs in the inventories of a takeover.

**Fix.** A mismatched recomputation is released when it is reported. A worker that lacks space also loses every hold whose digest is neither
its task's output nor a result of its live attempt, unless it is executing that task. A failed audit already released both outputs.

**Rejected.** Releasing stale outputs without disk pressure: after a takeover they may be candidates for reuse that have not been claimed yet.

**Cost.** One more pass over a full worker's holds each second. Not measured.

**Tests.** `test_mismatched_recomputations_do_not_fill_the_disks` and `test_stale_outputs_leave_full_disks`.
