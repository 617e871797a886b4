# A WDL run could not continue with more cores

A model-run check of WDL found this. The repetition exited 2, because a call fitted no worker.

**Cause.** `cpu` was reduced to the machine's size, but the local cluster restarted with its recorded size.

**Fix.** Calls are reduced to the existing cluster's size. That also keeps them reusable, since reuse compares `cpus`.

**Cost.** The additional cores stay idle. Not measured.

**Test.** `test_local_run_continues_on_a_larger_machine` in `tests/wdl/test_continuation.py`.
