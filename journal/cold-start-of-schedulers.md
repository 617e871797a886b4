# Schedulers after a cold start of the stores

## Problem

When all stores lose power, they start a new generation, and every scheduler restarts, because the stores may have lost commits that it saw. In a night on 72 machines, with 16 schedulers, 32 partitions and 600 workers,
commits then ran at half their rate or less for over 20 s after the first store was ready. There were 143 claims. A log line with the reason for each claim showed three causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| A restart [announced a departure](bugs/restart-announces-departure.md). | "has missed 0 heartbeats" | It announces nothing. |
| [Starting peers were expired](bugs/starting-scheduler-is-expired.md). | "has missed 3 heartbeats, and reported 62 workers" | The rules below |
| 9,600 TLS handshakes at once | One scheduler had 259 of its 600 workers after 5 s. | The connections stay open. |

## The connections

| Option | Outcome |
| --- | --- |
| No restart if the partition's log is unchanged | Not built. It would save the adoption too. But a partition also relies on the commits of others, on pins and on cuts, so all schedulers would have to agree that nothing is lost. |
| Wait for inventories for as long as workers connect | Not built. It avoids duplicates but saves no time, and a fleet that keeps growing would hold every commit back. It may still suit a restart of all schedulers' processes. |
| **A new session on the old connection** | The listener and the workers' connections outlast the state machine. The new one sends `RestartSession`, and ignores a connection's frames until the worker has greeted it again. |

Both sides run the code of a reconnection, so the protocol has no new state. Clients and peers are disconnected as before. After an internal error, everything is.

## The failure detector

- A closed connection shortens the timeout to 3 heartbeats only if the observer has run, and has reached the stores, for the last 20. Otherwise the timeout is the ordinary 7.
  Expiring nobody for those 20 would add 5 s to the loss of a rack whose election interrupts the heartbeats.
- An incarnation that has never had enough workers misses no heartbeat while their count reaches new maxima, and is replaced 20 heartbeats after the last one. Nothing of it is preloaded.
- A new partition goes to the members in turn, whoever is live. A partition of a lost scheduler goes by rendezvous hashing, up to an equal share of the job, and first to a scheduler without one.
  We rejected "the least loaded" because its result changes while the claims arrive, so that two schedulers would claim one partition.
- Heartbeats have a fixed rate. Each used to wait 0.25 s after the previous reply, so 7 of them took 3.4 to 5.3 s in that night instead of 1.75 s.

A scheduler of that night uses 0.75 of a core, so a third partition saturates it. One that returned got a single partition back. It is now also offered one by an owner that has two more of that job, and two more in all.
Without a fault or an added scheduler, the counts of a job differ by at most one.

## Measurements

`panel` with 2,500 samples and sleeping tasks ran in two partitions on 12 workers with 64 slots. At the fault, 20,000 tasks were committed, 25,000 verified and 9,500 unverified.
Each figure is one run on a busy 32-core machine, polled every 0.5 to 1.5 s.

| Fault | Until both partitions work and commit | 8c98e6bd | Now |
| --- | --- | --- | --- |
| All stores are killed for 8 s | From the second ready store | 5.2 s, and one scheduler had both | 2.5 s, and nothing moved |
| An owner is paused | From the pause | Not run | Claimed and loaded at 2.0 s, working between 3.1 and 3.7 s |

After the cold start, 1.2 s is the wait for further workers, which the load overlaps. After a lost scheduler, 1.75 s is the timeout, and the adoption shares a core with the successor's own partitions. So 3 s is narrowly missed.

With four schedulers that each got a fifth of a core, and 76,000 verified rows, a cold start moved nothing and blocked no event loop for 1 s.

The night on 72 machines was repeated at 2a5f82b5, once.

| | Before | After |
| --- | --- | --- |
| Claimed partitions after the cold start | 143 claims | Each of the 32 once, by its owner |
| Event loops blocked for 1 s | Up to 2.3 s | None |
| From the second ready store until all partitions were loaded | Owners were still changing after 7 s | 3.4 s |
| From the second ready store until commits were back | About 20 s | About 8 s, against a target of 5 s |
| A machine with two schedulers is cut off: from the claim to the loaded partition | 0.7 to 10.5 s | 2.6 to 3.0 s |

Loads take much longer there than their CPU time, and the preloads had not ended when the claims came. Each of a load's dozen dependent requests waits for a saturated store and a busy event loop.
So did each call of the decoder, of which a log had dozens. It now takes all the entries that have arrived; that was not measured at this size.
