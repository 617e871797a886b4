# Fault tests on real processes

The [simulator](simulator.md) models the sink, the network and the disks, so it says nothing about etcd, TLS, `fsync` or
the asyncio shells. `tests/faults` runs the commands of the deployment guide, applies faults under load, and judges only
what clients sent and received.

## Design

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| What is checked? | A history with the start and end time of every submit, cancel, read and export. | The final ledger alone. It cannot show a retraction, an early release or an answer from a minority. |
| How? | A job's commits are a set that only grows, so a read must contain every read that ended before it began. | A search for a linearization, which such a set does not need. |
| How are links cut? | One unnamed network namespace per node and client, with nftables dropping packets at the receiver. | A TCP proxy, whose kernel would acknowledge packets and hide the keepalive timeouts. |
| How is a client killed? | By SIGKILL after its n-th frame or rename. | After a random delay, which would mostly hit the interpreter's start-up. |

Every fourth job has an audit that takes a day, and is cancelled later. Any commit below that task is an early release.

## Bugs found

No history broke P1 to P4.

| Bug | Found by | Fix |
| --- | --- | --- |
| Two owners of one job reached the stores and workers but not each other. Neither looked dead, and the job stalled for as long as the link was cut (over 180 s). | A one-way cut between schedulers | After 20 heartbeats, the lower name takes the other's partitions of that job. Ownership moves in one direction, so it cannot oscillate. The whole test now takes 16 s. |
| A draining worker waited out the audit delays of cancelled jobs. | Drain under load | Drop held results when their partition is forgotten. |
| A scheduler's greeting that named a store restarted the scheduler that received it. | Invalid frames | Close that connection. |
| A store with a full disk logged nothing if no commit succeeded elsewhere, because only the repair logged. | Full disks on two stores, on 2 cores | Log the refused write. |
| A fenced commit was counted nowhere. | Writing the test of a paused scheduler | The store counts and logs it. |

The simulator cannot find the first one: its faults always stop, and P5 then holds. These tests also demand progress
during a fault.

## Wrong guesses about the tests

- **Small jobs exercise several schedulers.** The compiler gave each one partition. The first complete passes, and both
  runs below, therefore had no edge between schedulers. Forcing three partitions exposed the first bug at once.
- **A filled disk stays full.** A worker deletes blobs, and a store frees space when etcd restarts, so the jobs
  continued. A thread now takes whatever is freed.
- **A traceback from uvloop is noise.** Once, in a test with pauses, uvloop logged a write to a closed TLS connection, and the
  log check exempted that message on any node. The first guess at its cause, a reset by etcd, was wrong: uvloop drops such
  writes. When `create_connection` is cancelled, uvloop closes the socket without telling its TLS layer. If a store is paused
  just after its ClientHello, etcd's reply and the request's timeout arrive together, and the layer writes its answer to the
  closed socket. The window is one iteration of the loop; cancelling a request at each of its first 12 iterations, with a
  pause of 0.1 s, hit it in 3 of 3 runs. The etcd client now shields the handshake (0 of 5 runs), and nothing is exempt.
- **A log holds only JSON.** The check ignored other lines, such as a thread's traceback. They now fail the test.

## Long executions without long tests

To show that an execution survives an outage, a test must know that it is the same execution afterwards.

| Option | Verdict |
| --- | --- |
| Tasks that sleep, and a limit on the makespan | Asserts a speed. Left to `benchmarks/interruptions.py`. |
| The report's `execution_count` | Dies with the scheduler. It showed 0 extra executions when all 24 running ones were repeated. |
| Commands that poll for a file | A confined command sees the file only through a mount, whose fingerprint it would change. |
| Commands that sleep until SIGUSR1 (chosen) | The test finds each execution's process, checks that it is alive after the recovery, and releases only those. A duplicate can then never finish the job. |

Two first drafts passed on the faulty scheduler. In the drain test, speculative consumers had already fetched every output;
they now also wait for a task that fits only the new workers. And a lost published output was read from the sink for its
direct consumer; it was recomputed only as the ancestor of another lost output.

Flipping one bit in each field of a worker's reports confirmed wrong results for `task_id` and wrong sizes for `size`. It
also found that a flipped `attempt_id` stalled the job.

## Seeded bugs

`python -m experiments.mutations.run_fault_tests` applies each to the production code. `test_checker.py` also has a
history for each of the checker's 20 kinds of violation.

| Bug | What failed, with jobs of one partition |
| --- | --- |
| Release on an attempt's own audit | The alarm of the input check; P2 and P3 |
| Release without its own audit | The same alarm; P3 and P5 |
| Pass every audit | P1, a corrupt attempt committed; P2, wrong digests and files |
| Audit on the same worker | An internal error of the scheduler; P5 |
| Acknowledge on one store | A job is acknowledged although two stores cannot write blobs. The test that cuts the stores' own ports had stopped catching this, because the records now need those ports too. |
| Commit without the transaction's conditions | A timeout; when etcd evaluated the conditions, P3 with commits replaced and repeated |
| Skip a store's catch-up | A timeout after every disk had been replaced |

## Runs on separate machines

16 one-core virtual machines with a round trip of 2 ms or more over tunnels, so the times are noisy: 3 stores, 3
schedulers, 8 workers of 8 slots, and 2 machines with 2 clients each. The commands of `docs/deployment.md` worked as
written; the systemd units and the Slurm script were not used. All tasks were synthetic. A power loss discarded unflushed writes.

| Run | Faults | Jobs | Commits | Exported files | Violations |
| --- | --- | --- | --- | --- | --- |
| 5fafb3b, 11 minutes | Power loss of each store, of a scheduler, of a worker, of all stores, of all schedulers, and twice of the whole cluster. One two-way and two one-way partitions of 25 to 30 s. A worker paused for 215 s. A store destroyed and replaced, then another switched off for the final reads. | 859 | 160,894 | 48,550 | 0 |
| 88c66de, 6 minutes | 29 at random, about 5 s apart: 13 power losses (one store, all stores or all workers), 9 one-way partitions, 3 paused schedulers, 4 periods of 5% packet loss | 219 | 102,336 | 30,592 | 0 |

Under that load, failed audits produce stale results all the time. So a worker was also paused for 200 s during a job of
1,500 tasks without any. The job finished without it. When it resumed, the count of refused results rose by 16, and the
next job used it again.

In the first run, a client on the majority's side saw these intervals without a new commit in either of its two jobs:

| Fault | Interval |
| --- | --- |
| Any single node, or a minority cut off | Under 2.5 s |
| Power loss of all schedulers for 4 s | 5.3 s |
| Power loss of all stores or all nodes for 4 to 9 s | 20 to 22 s |
| None that began then | Four of 2.8 to 3.7 s. At three, stores logged a lost quorum. The cause is unknown; their cores were 66% to 88% busy. |

Most of the time after a restart was the stores' check of their blobs, which went through about 400 retained jobs one at a time. For the same
reason, the replacement store needed 113 s for about 24,000 blobs. Stores now check several jobs at once; that has not been
measured on separate machines.

## Cost

`pytest tests/faults --numprocesses 8 --dist worksteal` took 113 s on a shared 32-core machine with a load average near 80.
