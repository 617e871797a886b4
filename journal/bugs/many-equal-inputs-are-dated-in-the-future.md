# Many inputs of one size are dated in the future

**Fixed by giving up the real time of the just-saved file, for that task only. Two other fixes were undone.**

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

## The fix: as if the file had been saved earlier

Four properties conflict: distinct seconds, the order after the external files, no time in the future, and the externals' real times. The table above
rejected giving up the last in one line. That was the wrong judgement, because it is the only one whose loss no decision of a tool can see. `make`, `rsync`,
`find -newer` and index checks compare times with each other or with the present, and all of those comparisons come out as in a plain run in which the user
saved the file n seconds earlier. Only a script that prints the time or the age of that file differs.

So if the inputs would end more than the existing 60 s after the submission, they and the external files move back by whole seconds. Only the files above the
first gap that is wider than the offset move, so an old reference keeps its time and its shared layer. The offset depends only on the job, so all executions
agree. Up to 60 s the command still waits, which keeps the real times in every small task. Always moving back would delete that wait, but would change the
documented times for any task with two inputs of one size.

Considered again and rejected: times that differ by less than a second. Python's `filecmp` sees those, but rsync does not without `-@-1`.

**Tests.** In `tests/unit/executor/test_staging.py`, `test_many_inputs_of_one_size_are_not_dated_in_the_future`, which was an expected failure, and the test after it.
