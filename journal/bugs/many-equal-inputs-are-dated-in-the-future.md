# Many inputs of one size were dated in the future

It is what remained of [a model-run check's find](sandbox-differs-from-plain-bash.md): `find -newer` listed the inputs of a large join, and an index that the command built was older than its source.

**Cause.** rsync needs n different inputs of one size to have n distinct seconds. They must be newer than the task's newest external file, which keeps its real time. If that file was just saved,
the last input lies about n seconds ahead. A command waited for at most 60 s, and otherwise started at once.

| Way out | Problem |
| --- | --- |
| Share seconds | rsync skips a different file. |
| Date the external files back too | They lose their real times, also in a join that starts hours later. |
| Wait | Always right, but after a script is saved, a join of 1,000 checksums stalls for 17 minutes, and one of 40,000 for 11 hours. |
| Advance the command's clock | A time namespace cannot shift the real-time clock or the times of new files. |
| Wait only if the command reads a time | Nearly every program calls `fstat` on its inputs. |

The first conclusion was that no fix exists. That holds for a single dating, but few outputs depend on the property that a dating lacks, and a second run shows whether one does.

**Fix.** The command waits for the whole time. Meanwhile the worker runs the script with all times moved back by one offset, which keeps every order and distance. If a run with real external times,
and shared seconds or future times, gives the same bytes, that is the result. A run that lasts until the end of the wait is cancelled, so the result is never later than after a plain wait.

**Failed attempt.** The first version accepted any two equal outputs. A script that prints one word if seconds tie or a time lies ahead would have committed that word. Such a coincidence now needs
an output that depends on a file's absolute time too, and changes in exactly the same way.

**Cost.** While its inputs lie over 60 s ahead, a script runs two or three times in each execution, also if it is unconfined. One that archives its inputs with their times waits in full.

**Tests.** In `tests/unit/executor/test_staging.py`: `test_many_inputs_of_one_size_are_not_dated_in_the_future` and the three tests after it.
