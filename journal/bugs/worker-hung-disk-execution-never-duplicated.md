# An execution on a hung disk was never duplicated

A model-run check of workers and placement found this. One worker's filesystem was frozen while a command ran there. The job
stopped, although three workers were idle, and `status` called that worker healthy.

**Cause.** The command ended and left its slot, and its execution then blocked while it moved the output into the cache. The
worker's `Occupancy` listed only running and preparing executions, and the scheduler looks for stragglers nowhere else. The worker
answered pings, and not as idle, so no other rule applied.

**Fix.** `Occupancy` lists finishing executions too, and its timer runs for as long as the worker has any execution. Listing them
alone would not have been enough: the timer stopped when the last slot became free.

**Side effect.** The additional messages changed the random delays of the simulator, and two tests of preemption failed. They had
passed by the order in which two grants arrived: the slot that a preemption freed could go to another speculative execution, which
then had to be preempted too. A starved subqueue is now served first among those of its rank.

**The first version duplicated too much.** It listed a finishing execution after 0.2 s, like a running one. A short command whose
worker was slow to finish it was then duplicated, and a cluster test that counts executions failed in most runs. Finishing now
counts after 5 s, as preparing does.

**Cost.** An execution that hashes for longer than that can now be duplicated. Not measured.

**Test.** `tests/simulation/test_hung_disks.py`.
