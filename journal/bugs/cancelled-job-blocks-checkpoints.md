# A cancelled job's checkpoints left a running job none

**Found by** a model-run test of the core.

**How it showed.** A job filled the stores' caches and was cancelled. The next job's workers drained with nothing checkpointed, and its outputs with an unnoticed date were lost.

**Cause.** Checkpoints that are kept for `retry` yielded to results, but not to other checkpoints.

**Fix.** A store counts their space as free for a running job, and evicts them when it admits that job's checkpoints. No other fix was tried.

**Cost.** A `retry` may find fewer checkpoints. The store counts an ended job's files whenever they change. Not measured.

**Test.** `test_checkpoints_of_an_ended_job_yield_to_those_of_a_running_one` in `tests/unit/store/test_checkpoints.py`.
