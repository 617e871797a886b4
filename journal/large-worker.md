# One worker on a large machine

With 128 slots and commands that sleep 0.3 s, a worker of 903259a ran about 200 a second, and `xargs -P` 415. The target is 90% of
`xargs`. That is 370 a second, so no serial part may take more than 2.7 ms per command, and rather less if queues are to stay short.

## The roofline of one command

One 200 kB input and output. Calls are from `strace -f` over 20 sequential executions, without a scheduler.

| Process | Serial? | System calls | The least that the design needs |
| --- | --- | --- | --- |
| The worker | Yes | 149, of which 31 `stat` (mostly of pinned programs), 40 `epoll` and 22 `futex` | About 15: a socket pair, three round trips, a rename and a log record |
| The launcher | Yes, each | 55, of which about 35 check a network namespace | About 8, around one `fork` |
| The supervisor | No | 295, of which about 130 delete the directory and 12 mount | About 120 |
| bash and `cat` | No | 489 | The same |

At a few microseconds each, the worker's calls would allow thousands of commands a second. The limit is the interpreter: about 1,200
Python calls per command under cProfile, on cold caches. Shares of the time in which the GIL is held, from py-spy on a worker with 64 slots:

| Part | Share |
| --- | --- |
| The slots' state machine, grants and reports | 13% |
| Pinning the output, with its switch to a thread; the threads themselves | 10%; 7% |
| Three round trips to the supervisor | 9% |
| Checking the script's programs, before and after | 8% |
| Planning the directory and the launch | 7% |
| Receiving frames | 5% |

No other part reaches 4%, and 30% of the samples had no complete Python stack.

## Changes

| Change | Effect |
| --- | --- |
| Supervisors stage, hash and delete the files ([a real directory](real-directory.md)) | The worker's work no longer grows with the files' sizes. It was not timed alone. |
| Another launcher for each 96 supervisors | A fork took [2.2 ms](sandbox-cpu.md), which would be the next limit. Not timed alone either. |
| `chattr +T` on the scratch directory | Allocating inodes fell from 13.5% to 1.8% of all CPU samples (`perf`, one run each under load). An ext4 without a journal scans past every recently deleted inode of a block group, and all executions had used one group. |

`benchmarks/large_worker.py --slots 128 --rounds 30` at 7132b1f, with both workers on one dedicated 32-core machine:

| Run | `xargs`, per s | Each worker, per s | CPU of its main process, ms per command |
| --- | --- | --- | --- |
| 1 | 411 | 320 | 2.68 |
| 2 | 412 | 305 | 2.80 |
| 3 | 411 | 285 | 2.98 |

That is 70-78%, which misses the target. Rate times CPU is 0.85 of a core in each run, start and tail included, so the main process
is still the limit.

## Not built

- Removing the third round trip, sharing one check of the programs between the executions of a loop iteration, and installing outputs in
  batches. By the shares above, all three together would just reach the target.
- A supervisor that serves many commands. It would save the fork and its page faults, over a fifth of all samples, but none of the main
  process's time, and commands would no longer each get a fresh PID 1.
