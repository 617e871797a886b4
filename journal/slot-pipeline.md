# A slot only executes

At db27b0b an execution took its slot, then fetched, staged, ran and hashed. A worker that waited for a reference ran
nothing else, and the wait counted as the task's duration, which shrank the scheduler's prefetch window.

| Option | Verdict |
| --- | --- |
| Prefetch blobs for the queue, and leave the execution as it is | Not built. Staging, the sandbox and hashing would stay in the slot, and a failed prefetch would need its own error path. |
| Start the execution early, and let it claim its slot just before the script (chosen) | One code path. Cancellation and errors work in every phase. |

`benchmarks/run.py lab --samples 24 --seed 3 --workers 4 --slots 1 --schedulers 1`, both commits at the same time, on 32
cores at load average 80-125:

| Commit | Makespan, s |
| --- | --- |
| 1d02ed6 | 149.6, 123.3, 138.7 |
| This change alone (c0f4342 before its rebase) | 140.7, 122.2, 128.0 |

That is 1-8%. Overlap needs a spare core, and the machine had none. The scheduler of that commit also queued nothing behind
executions longer than 200 ms.

Three cases needed a rule:

- A recall would have moved an execution that waits for a transfer, only to start the transfer again. One that has a free
  slot stays, and after 5 s counts as running, so that it can be duplicated. A large download briefly outlasts its execution.
- An execution can now fail before it has a slot, and be revoked after it has left it.
- Urgent executions can queue ahead of a prepared one and wait for the disk space that it holds. So a prepared execution
  may pass any number of unprepared ones.

## The start-up window

On one core, overlap has a price. The end of a command starts the next one, the hashing of its own outputs and the preparation
of a later one at the same instant, and the new bash competes with the other two. Those now wait for a moment. In one run of
`lab --samples 400` on 60 one-core machines, every worker changed the window once a second, which gave about 7,700 executions
for each value:

| Window, ms | 0 | 6 | 12 | 20 (chosen) | 30 |
| --- | --- | --- | --- | --- | --- |
| A script's mean duration beyond its drawn one, ms | 19.9 | 18.3 | 16.1 | 15.0 | 15.0 |

That is 3.2 s of the job. A command that keeps the core busy gains nothing. Lowering the priority of the worker's threads was
rejected unmeasured: a busy command would starve them while they hold the GIL. Fetches were later made to wait too; their own
gain was not measured. On such a machine without network traffic, a slot then takes 1 to 3 ms longer per command than plain bash.
