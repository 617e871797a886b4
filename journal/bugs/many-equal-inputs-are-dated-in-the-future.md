# Many inputs of one size are dated in the future

**Open. No dating can fix it.**

It is what remains of [a model-run check's find](sandbox-differs-from-plain-bash.md). rsync needs n different inputs of one size to have n distinct seconds. They must be newer than the task's newest
external file, which keeps its real time. If that file was just saved, the last input therefore lies about n seconds ahead.

| Way out | Problem |
| --- | --- |
| Share seconds beyond the 60th input | rsync and `filecmp` skip a different file, which is worse than a needless rebuild. |
| Date the external files back too | They lose their real times. |
| Wait | Right in every case, but it takes 11 hours for a cohort of 40,000 checksums. |

**Test.** `test_many_inputs_of_one_size_are_not_dated_in_the_future` in `tests/unit/executor/test_staging.py` is expected to fail.
