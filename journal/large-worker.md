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

## Fewer wake-ups in the main process

The process's main thread ran for 70% of the time and its other threads for 20%, so the GIL was the limit, and 95 of 128 slots were busy.

| Change | Why |
| --- | --- |
| A further command no longer extends the [start-up window](slot-pipeline.md) | Preparations and collections then come in batches, with one timer. |
| One reader per connection to a supervisor, and a thread pool without chained futures | Each answer and each call had cost several futures. |
| The worker no longer deletes a successful command's directory | See [the stall](real-directory.md#the-stall). |

Together they took the main process from 5.7 to 3.0 ms per command with 48 slots on the shared machine. Those were single runs at load averages
of 28 and 101, and the dedicated machine did not confirm the gain; see below.

## A supervisor that serves many commands

Of the launcher's and the supervisors' CPU samples, the fork was 8% and page faults 19%. Namespaces, the root directory, capabilities, seccomp
filters and, after `unshare`, descriptors all belong to a thread. So each execution is now a thread of a long-lived supervisor, and that
thread's exit releases what the process's exit did.

| What two commands would share | Rule |
| --- | --- |
| The PID namespace | Every process is dead, and `ns_last_pid` restarts the ids, so `$$` is always 3. A host that cannot do that gets a supervisor per command. |
| The network namespace, and PID 1's resource limits | They must equal their initial state, or the supervisor exits. |
| PID 1's peak size, which a command inherits | The supervisor exits above 24 MB. |
| The copy of `/etc` | It never changes. The worker replaces the launcher instead. |

The price: PID 1's main thread keeps its capabilities in the launcher's user namespace. It is not dumpable and sits in an empty mount namespace,
and a command cannot renice it. A new PID namespace per command was rejected: on Linux 6.1, only a process inside it can mount its `/proc`, which
takes the fork again. Unconfined commands keep a process each, because containers may forbid `unshare`.

This deleted the pool of network namespaces, further launchers and the start permits. In their place, a worker prepares nothing while 16
executions are being aborted. It was run on Linux 7.3 only, as root and as `nobody`.

| CPU per command, ms; 48 slots on the shared machine | Launcher | Supervisor and command |
| --- | --- | --- |
| A fork each, 3 runs | 2.7-3.3 | 22.8-28.4 |
| Reused, 4 runs | 0.1-0.2 | 19.7-21.4 |
| Plain bash, 1 run | | 9.8 |

On 60 one-core VMs, an execution of `lab` then took 60 ms of the machine instead of 65.5, in one run each on different VMs.

## Where it stands

`benchmarks/large_worker.py --slots 128 --rounds 30` at 2531f90, on the dedicated machine. One run of 690eeed, on a contended host, gave 256 a
second and 3.14 ms.

| Run | `xargs`, per s | Each worker, per s | CPU of its main process, ms per command |
| --- | --- | --- | --- |
| 1 | 411 | 300 | 2.81 |
| 2 | 411 | 301 | 2.84 |
| 3 | 411 | 307 | 2.78 |

That is 73-75%, no better than 7132b1f, so both designs miss the target. The main thread runs for 74% of the time and the other threads for 15%.
About 100 slots are busy while as many supervisors wait. Meanwhile the process has gained work, a parser for scripts and the flushing of outputs, whose
own cost was not measured there. The profile is flat: tools 17%, slots and grants 14%, messages to supervisors 12%, inputs 8%, the output 6%.

With 64 slots, each worker on its own 8-core VM, and four schedulers, `xargs` runs 200-204 a second:

| Commit | `--rounds` | Each worker, per s | Share of `xargs` |
| --- | --- | --- | --- |
| 690eeed | 50 | 156, 173 | 77-85% |
| b3979c2 | 50 | 180, 179, 182 | 88-89% |
| b3979c2 | 30 | 176, 170, 174 | 84-87% |
| b3979c2 | 150 | 172 | 85% |

The runs were not alternated. That is a narrow miss with another cause: in one sample the main processes used 32% and 55% of a core, and
the machines were at least half idle. Where the slots' time goes there, and why the long run was slower, was not traced.

## Not built

- Installing outputs and writing their holds in batches. Each system call of a thread passes the GIL there and back.
- Handing a slot from one supervisor to the next without the worker's loop. It would fill the slots, but the loop would still be the limit.
- Planning commands in several processes. 370 a second leaves 2.4 ms at this share of a core, so only this would give a margin.
