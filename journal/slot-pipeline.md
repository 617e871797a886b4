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
  slot stays, and after 5 s counts as running, so that it can be duplicated. A large download outlasts its execution by 2 s.
- An execution can now fail before it has a slot, and be revoked after it has left it.
- Urgent executions can queue ahead of a prepared one and wait for the disk space that it holds. So a prepared execution
  may pass any number of unprepared ones.
