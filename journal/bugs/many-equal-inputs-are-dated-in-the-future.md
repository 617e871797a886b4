# Many inputs of one size are dated in the future

**Open. No dating can fix it, and a fix that compared several was undone.**

It is what remains of [a model-run check's find](sandbox-differs-from-plain-bash.md). rsync needs n different inputs of one size to have n distinct seconds. They must be newer than the task's newest
external file, which keeps its real time. If that file was just saved, the last input therefore lies about n seconds ahead.

| Way out | Problem |
| --- | --- |
| Share seconds beyond the 60th input | rsync and `filecmp` skip a different file, which is worse than a needless rebuild. |
| Date the external files back too | They lose their real times. |
| Wait | Right in every case, but after a script is saved, a join of 1,000 checksums would stall for 17 minutes, and one of 40,000 for 11 hours. That was judged worse than the bug, and not built. |
| Advance the command's clock | A time namespace cannot shift the real-time clock or the times of new files. |
| Wait only if the command reads a time | Nearly every program calls `fstat` on its inputs. |

All executions of a task must see the same times, so a dating cannot depend on when the command starts. Shared seconds or earlier external files would therefore also affect the usual join,
which starts after its inputs' times have passed and is right as it is.

## Failed attempt: compare three datings

The command waited for the whole time. Meanwhile the worker ran the script with all times moved back by one offset, then with shared seconds, then with future times. If a later run repeated
the first's output, or all three failed, the wait ended. The wrong guess was that nearly every command would end it. A model-run check of the fix found otherwise:

- A join of 3,000 inputs that exits with 65 or writes a time stamp was still waiting after 120 s, in spite of a `timeout_s` of 20. By the code it would have held two slots for 50 minutes, and one of 40,000 inputs for 11 hours. So would a plain `tar`.
- `forerun debug` opened four shells, was silent for 117 s and returned the last one's exit status.
- No record said which dating had produced an output, so a recomputation used another and got another digest.

Hours of silent waiting in plain use are worse than the bug, so the change was reverted.

## Failed attempt: shift the command's clock

The tracer can [shift a recomputation's clock](loss-committed-intermediate-with-date.md), so a prototype started such a join's clock after its newest input. With 500 inputs, `date` was 500 s ahead, which would put
wrong dates into results. The inputs' times also changed between two `stat` calls 4 s apart: the tracer shifts every time between the command's real start and now, and cannot tell an input's, or that of its `cp -p`,
from a new file's. That was worse than the bug, and undone.

**Tests.** In `tests/unit/executor/test_staging.py`, `test_many_inputs_of_one_size_are_not_dated_in_the_future` is expected to fail. The two tests after it show that a large join does not wait.
