# Many inputs of one size are dated in the future

**Open. No dating can fix it.**

It is what remains of [a model-run check's find](sandbox-differs-from-plain-bash.md). rsync needs n different inputs of one size to have n distinct seconds. They must be newer than the task's newest
external file, which keeps its real time. If that file was just saved, the last input therefore lies about n seconds ahead.

| Way out | Problem |
| --- | --- |
| Share seconds beyond the 60th input | rsync and `filecmp` skip a different file, which is worse than a needless rebuild. |
| Date the external files back too | They lose their real times. |
| Wait | Right in every case, but after a script is saved, a join of 1,000 checksums would stall for 17 minutes, and one of 40,000 for 11 hours. That was judged worse than the bug, and not built. |
| Advance the command's clock | A time namespace cannot shift the real-time clock or the times of new files. |

**Test.** `test_many_inputs_of_one_size_are_not_dated_in_the_future` in `tests/unit/executor/test_staging.py` is expected to fail.
