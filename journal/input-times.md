# Times as in a plain run

[Invented times](command-timestamps.md) kept only the order of a task's external files. Every directory was dated 2000, so
`ls -td runs/*/` chose by name. Every input was older than an in-place file, so pyfaidx trusted a stale index for an edited FASTA.
Access times were 2000 too, so a purge of scratch space deleted inputs.

## External files

They and their directories now keep their real times. The earlier objection was that a `touch` or a new checkout would prevent
reuse. So a spec holds the times, and separately a digest of their order, and reuse compares only that. A reused output may therefore
hold an earlier night's dates, as it would under `make`. Manifests hold times too, so reuse compares a digest of their content.
The content digest of a job covers no time, as before. A stored job that has only ranks is dated from 1990 in their order.

## Inputs

Both executions must agree on an input's time, and so must a recomputation days later. Only the last option was built.

| Option | Problem |
| --- | --- |
| The time that the producer's worker saw | Only one worker reports it, and a recomputation has another. |
| A depth that each output carries | Likewise, and a reused output has that of another graph. |
| The submission plus a second per level | In a quick job, inputs lie in the future: `make` rebuilds and `find -newer` lists them. |
| The submission plus a millisecond per level (chosen) | Tools that compare whole seconds see a tie, as after a quick plain run. |

A partition did not know the levels of its remote inputs, so its graph has a new column. Reuse also compares the order of a
command's inputs by level, since an input can move in the graph and keep its content.

rsync compares sizes and whole seconds, so different inputs of one size must still be a second apart. Stepping forward, as before,
would date the last of 40,000 inputs 11 hours ahead. They step back instead, from the deepest level, which keeps the order of
levels. If they would reach the task's newest external file, the steps shrink. That gives up rsync's case to keep the order, and
only when an external file is fewer seconds older than the submission than the task has such inputs.

That case is common, since a script is often saved just before the submission. No dating satisfies all three of a second's distance, the order
and the past.

| Option | Problem |
| --- | --- |
| Step back past the external file | A stale external index looks current. |
| Step forward | Inputs lie in the future. |
| Step forward, and start the command once the times have passed | A cohort of 5,000 equal-sized inputs would wait for 83 minutes. |
| The same, only if the script names `rsync`, waiting for at most 60 s (chosen, and later [made unconditional](bugs/sandbox-differs-from-plain-bash.md)) | Other tools that compare whole seconds still see a tie, as after a quick plain run. |

The submission's time was the store's, so a store whose clock was ahead dated inputs in the future. It is now the earlier of that and the
client's. The wait covers a smaller lead of both, and an external file that is dated slightly after the submission.

## The rules in 0.5.0

### Times of inputs

An input is dated at the submission plus 1 ms for each level of its task in the graph, so it is newer than the external files
and its ancestors. Different inputs of one size are dated a second apart, before the submission. If an external
file is too recent for that, they move forward. If that would take them over 60 s past the submission, the task instead sees its recent external files as that much older.

The submission's time is the earlier of the client's and the store's. A command waits up to 60 s for the time of its newest input, and starts at once if that is further ahead.
