# A committed intermediate with a day stamp was lost with two workers

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** earlier work, which admitted it in the manual. A model-run check reproduced it.

**How it showed.** A task wrote the day and committed. Both its workers were lost, and the day changed. Its recomputation differed, so its consumer failed, also after `retry`. So did
a second job that had reused the result.

**Cause.** Only workers held the bytes, and a recomputation must equal the committed digest. No audit notices a day stamp before midnight.

## Reuse: fixed

A reused intermediate that a task will read is [retained](checkpoints-store-restart-fails-job.md) on a majority of stores before it commits. 23b6702 had replaced that copy with a hold on a worker,
to save the stores' space, and had deleted the simulator's two checks for dead ends. Those are back, and the space is [freed after use](reuse-fills-stores.md).

## Within one job: first narrowed by copies

Only a durable copy of every command's output, before its commit, covers this completely. That was built by marking every step unreproducible, and measured with
`run.py lab --samples 40 --workers 6 --slots 1 --seed 3`. There was one run each, on a machine that other work loaded to between 20 and 150 on 32 cores, so the makespans (90 to 117 s) say nothing.

| Rule | Copied | CPU time of the three stores |
| --- | --- | --- |
| None | 0 | 27 s |
| Every output, before its commit | 1.91 GB to every store | 85 s |
| A checkpoint if the copy costs less than the work behind it | 0.80 GB to one store | 40 s |
| **A checkpoint of every output, within a rate limit** | 1.55 GB to one store | 40 s |

Of the 1.91 GB, 0.8 GB are references, which leaves 28 MB for each sample. The rest is a calculation. A real night has 40,000 samples with ten times those sizes, so every store would receive
and keep 11 TB. At the 150 MB/s that a store was measured to take, that is 20 hours, for under two hours of computation on 600 slots. So the stores cannot carry the complete rule.

**The priced rule was tried first.** Its own test failed: a task of 1 ms with an output of 1 MB is not worth a copy, although the stores were idle. The price measures lost time, and
says nothing about lost data. Copying an output once it has waited for as long as its copy costs was rejected unbuilt, because with audits of minutes nearly every output does, without any bound.

**Chosen.** Every needed output of a command gets a checkpoint after its commit, the most work per byte first, within a quarter of the stores' throughput for each job. At midnight UTC, the
commands' time zone, the limit is lifted for the tasks that have started. Synthetic tasks cannot write a date, and are left out.

**What remained.** Both holders can be lost before the copy: within a fraction of a second after the commit, or for longer if the job produces more than the limit or the stores are full.

**Cost.** The last row of the table, and the space of a third copy where stores and workers share a disk. It was not measured on many machines.

**Found on the way.** With the new timing, simulator seed 275 ran a reused task afresh although its file was still cached: both workers had restarted before they answered the request to hold it,
and their inventories list only held outputs. They are asked again now.

## Then fixed by restoring the clock

The clock is an input that the log did not record. Each entry now has the start time of its commands. After two recomputations with another digest, the next ones run under a clock that starts
at that time. The committed digest still decides, so the shifted clock cannot produce a wrong result.

The tracer removes the vDSO from each new program's auxiliary vector, and answers `clock_gettime` for the two real-time clocks, `gettimeofday` and `time`. Other executions install no such filter.

| Rejected unbuilt | Why |
| --- | --- |
| A copy before the commit if the execution read the clock | Reads go through the vDSO, so seeing them would slow every command, and bash reads it at every start. |
| Searching the output for today's date | Compression hides it. |
| Committing an intermediate only with its last consumer | Its other consumers' results would wait for the cohort step. |
| A time namespace | It shifts only the monotonic clocks. |
| A time zone with a large offset, or a preloaded library | The first misses `date -u` and `date +%s`, the second static programs. |

**Cost.** 9 bytes in the log for each task, in entries with a command, and a ptrace stop for each read of the time in such a recomputation. Not measured.

The first version kept the start time in the command's record, which a new owner does not load. The fault test caught that.

## Then one rule for what no clock restores

| Case that was left | Fix |
| --- | --- |
| A reused result had no start time | The reuse plan carries it, and the new job logs it again. |
| A slower recomputation passed midnight | Later recomputations start at the beginning of the original second, minute, hour and day. |
| Timed waits | [Their deadlines are shifted](restored-clock-expires-timed-waits.md). |
| The time of a new file, as in gzip and tar | The tracer shifts those times in the results of `stat` and its relatives that lie within the recomputation. Such a stamp passes an audit if both executions write in one second, or if it holds only the day. |
| Unconfined, untraced, 32-bit, or spanning midnight UTC | The worker reports the execution as *unreplayable*, and its output is retained before it commits. The log lists such tasks, so that a new owner still copies those that had no space. In an older entry, every command counts. |

| Rejected unbuilt | Why |
| --- | --- |
| Retaining what ended close to midnight | It needs a threshold, and a machine can be slower than any. Starting at the beginning of the day needs none. |
| Stopping the restored clock at the original's end | A program that polls the time would hang. |
| Pinning unreplayable outputs like those of an unreproducible step | Nearly all hold no date. Every failed unconfined job would keep half of each store from other jobs' results until its deletion, and one partition could block another's. So they are admitted within the same share, but a result that lacks space evicts them. |

**Cost.** A job of unconfined or untraced commands sends every needed intermediate to the stores before its commit: the second row of the first table. It was not measured again.
Synthetic tasks and confined, traced commands copy nothing more, except those that run at midnight.

## Then the original's end, and its inputs' times

| Case that was left | Fix |
| --- | --- |
| A minute stamp at the end of a command, on a host of another speed | The log has each command's duration. One further recomputation is timed to end in the middle of the original's last minute, by the duration of that worker's previous recomputation. |
| The day in a command's own time zone, if the original spanned that midnight | Another is timed to end with the original. If the speeds differ by a constant factor, it and the one that starts with the original enclose the original's time at each point, so one of them has its day. |
| A reused command wrote its input's modification time, as `gzip` does | The reuse plan and the log carry the `input_time` of each job that executed a reused result. |

Using only the original `input_time` was rejected unbuilt. An external file that was touched since would be newer than the inputs, and a command that compares the two can be recomputed only with the present job's time.
The first version alternated between both, starting with the original. A model-run check of that fix showed a command that exits with 1 if its index is older than its reference: an error is no mismatch, so the present time was never tried.
Now every clock is tried with the present time first, so whatever could be recomputed before still is. That costs an output with its input's time 14 recomputations in vain. The test is `test_every_clock_is_tried_with_the_present_input_time_before_the_original_one`.

Starting 12 hours earlier and later was built first for the local day, and passed its test. It was removed, because the end of the original covers that case too.

**Cost.** `commit-batch` 7 and `reuse-plan` 5: 9 more bytes for each task in an entry with a command. An output that cannot be restored fails its consumers after 14 recomputations instead of 12, and after 28 if it is reused and has inputs.

**What remains.** Stores without space cannot keep an output, and the alternative to going on without the copy is a job that never ends. The output then has its two workers and perhaps a checkpoint.
A minute stamp in the middle of a long command is missed on a host of another speed: `test_minute_in_the_middle_of_a_command_is_recomputed` is expected to fail. A search would need a recomputation for each minute by which the durations differ.
By the code, a reused command also misses the time of an external file that was touched since, and the milliseconds of an input whose level has changed. Restoring those needs the earlier job's specs and graph.

**Tests.** `tests/faults/test_dated_outputs.py`, `tests/unit/executor/test_clock.py` and `tests/simulation/test_original_clock.py`, whose `test_unreplayable_output_survives_beside_full_stores` is expected to fail.
In `tests/simulation/test_unreproducible.py`: `test_output_with_an_unnoticed_date_outlives_its_workers`, `test_outputs_beyond_the_rate_limit_are_copied_when_their_day_ends` and
`test_output_with_an_unnoticed_date_survives_any_loss_of_workers`. The simulator had no clock, so the last one's commands differ under any; they are now reported as unreplayable.
For reuse, `test_retry_reads_the_reused_results_that_the_log_lists_as_stored` in `test_reuse.py`.
