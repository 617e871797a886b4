# Work that survives faults

## The problem

Recovery had been tuned on 9 ms tasks. With 40 s tasks on 60 machines, a 4 s outage or a restart of the schedulers threw
away every running execution: 77 s and 72 s instead of 40 s. Executions belonged to a connection, and a silent worker's
were withdrawn after 2.5 s.

## Options for adoption

**Adopt by content.** A new owner launches a new attempt and binds any orphaned execution that has the same input
digest. It needs no log entries, and P1 and P2 hold, because two domains agree on verified inputs. Rejected: it would
renumber the results of superseded attempts and commit them, and P3 says that those are always refused.

**Log only the root of a rollback,** and let each execution carry a hash of its input attempts. Counterexample: a
consumer partition hears that remote attempt B is superseded and rolls back A. B's owner dies before logging that, and its
successor adopts B. The consumer launches A' on B and dies too. Its successor sees only A, whose hash matches, and adopts
it although A' had replaced it. So the direct consumers of a remote root must be logged anyway, and for a hub that is most
of the rollback.

**Log the whole rollback (chosen).** It costs up to 9 bytes per superseded attempt, where a commit costs about 140. In
return an execution need not name its local inputs: an attempt that the log does not supersede read the only attempts of
its inputs that the log does not supersede either. The simulator checks this against the parents recorded at launch.

Remote inputs are named, but not confirmed before the adopted set is logged. With every scheduler restarted and edges in
both directions, confirmation would be a distributed fixed point. They are instead assumed live, which is exactly the
state of a surviving consumer whose producer failed over, and the snapshot corrects it.

## What went wrong on the way

| Fault | Found by | Fix |
| --- | --- | --- |
| With duplicates, one attempt can have two different primary outputs. A new owner may accept the other one, under the same attempt id. | Reasoning | Inventories carry each execution's input digest, and snapshots are compared by content as well as id. |
| A revocation from a dead owner silently dropped other partitions' executions, although the successor adopted the hub. | Reasoning | A worker remembers what each revocation dropped, and returns it when the next epoch lifts the revocation. |
| An idle worker never timed out. One scheduler offered a dead holder for ever while another knew it was dead. | Simulator, 2 of 8,000 seeds | The periodic ping starts the timeout. |
| Holds leaked: of a queued execution that started after the inventory, and of a result in flight when its job failed. | The leak check, turned on under faults | Inventories list the future holds; a result of an ended run is released. |
| A flipped bit in a result's execution or attempt id left the execution awaited for ever. | A real-process test | A `Pong` says whether the worker is idle, and whatever is then still awaited is reissued. |
| A drain copied each 100 MB reference to every worker, because every check asked another target. `lab` took 179 s under a rolling restart, and 133 s after the fix (105 s without restarts). | 60 machines | One request in flight per output. |
| A stopping scheduler's farewell arrived after its successor's heartbeat, and the successor counted as departed. | Simulator | The message names the incarnation. |
| With 40 s tasks, two schedulers' shares overlapped at the start, and work queued behind foreign executions while other slots idled: 80 s instead of 40 s. | A scripted scenario | A share exchanges the slots that foreign long executions occupy. |
| A snapshot omitted an adopted attempt whose primary had to run again, so its consumers in other partitions were rolled back. | Simulator, 3 of 1,000 seeds, once it required that the producer's present owner lacks a dropped attempt | The snapshot lists running attempts too. |
| A new owner knew no durations, took 60 s tasks for a stall after 5 s, and preempted them. | Reading the code | The stall timeout is 4 times the longest duration, or the oldest adopted attempt. |

## Duplicates

The plan was to duplicate "when that is likely to be faster than waiting", by a rule like ski rental. That proved
unnecessary. A duplicate that is cancelled when its original returns costs only slot time during the silence, so it
starts after the same 2.5 s for any task length. Two details matter when every worker is cut off at once. Idle workers
must be pinged as soon as a busy one is doubtful, or they are given all the duplicates. And the first worker to return
must not be given the others' work, so nothing is duplicated for 1.2 s after it.

## Each mechanism's gain

60 one-core machines, 60 s tasks, one run each, with the source of d4b876f. The figure is the time added to the job. For comparison,
the previous scheduler added 7 to 13 s beyond the outage to 20 s tasks on one machine (efd8507), which is all their progress.

| Fault | Mechanism | Added | Attempts replaced |
| --- | --- | --- | --- |
| Every worker cut off for 4 s | Duplicates instead of withdrawal | 0.26 s | 0 |
| The same for 60 s | Executions outlive their connection | Ends 1.0 s after the network heals | 0 |
| The owner killed | Adoption | 0.17 s | 0 |
| Every scheduler killed | Adoption after a restart | 0.31 s | 0 |
| A rolling restart of 66 nodes during `lab` | The worker cache and the drain | No committed task recomputed; 718 of 900 before | |

## Cost without faults

| Mechanism | Cost |
| --- | --- |
| Results kept until logged, and execution ids that are unique across owners | 11 more bytes to workers per task (158 to 169), and about 300 B of worker memory per uncommitted result |
| Logged supersessions | A retry waits for the next log entry: at once for a hub, up to 0.2 s while other tasks are ready. |
| Duplicates | One `Execution` object per execution |

A result lives only in its worker's memory. If the worker restarts and then the owner fails before the commit, that
attempt runs again. Writing results to disk would close this, at a cost to every execution; a rolling restart avoids it
by restarting the schedulers first.

## Handover

A handover is a takeover by invitation, so it needed no snapshot format. The first rule moved a partition for a gain of
10% and 1 s. On one machine with equal schedulers it fired on noise in one run of three, and raised the peak memory
from 310 to 350 B per task. It now needs 20% and 2 s.

With 60 workers and instant tasks, one scheduler verified 24,300 and 27,800 tasks/s, and 16 unequal ones 338,000 and 365,000:
76 to 94% efficiency, against 50 to 63% with fixed owners at db27b0b. Handovers adopted 108,000 and 119,000 of the 6 million
attempts. Two runs per side on machines whose speeds vary do not separate handover's gain from the draw of machines.
[A longer series](roofline.md#a-longer-series) gave 30 to 42%, and 52 to 56% after two fixes.

## Workers that are absent at the takeover

A new owner adopted what its first inventories showed, and the entry with the adopted set superseded everything else. It decided 1.2 s
after the first worker had connected. With 600 worker processes on a dedicated 32-core machine, a restart of the only scheduler adopted
27, 28 and 38 of 300 running attempts, and a job of 20 s took 40 s. A successor that reached two of 20 workers killed the other 18
executions.

| Option | Outcome |
| --- | --- |
| Wait longer for inventories | One dead worker then delays every commit, and no fixed time suits both 9 ms and one hour. |
| Adopt a late attempt if its task has not been launched again | The log would no longer say which attempts are superseded, and with free slots the task is launched again at once. |
| Log an attempt with its workers once it proves long | This was the plan. It is not enough: a long execution is adoptable only with its unverified ancestors, which may be short, and whose results wait in other absent workers' memory. |
| **Log every attempt that outlives a log entry** | It needs no threshold, and ancestors are included because they are older. |

The workers' names turned out to have no use. A pending attempt is simply an adopted one without known executions. It gets new ones,
exactly as if its workers had gone silent, and a late inventory attaches the originals and cancels the younger duplicates. Names could only
have delayed those duplicates, which the section on duplicates found unnecessary. The log needs the attempt's id, the hubs of its tag, and
the attempts of its remote inputs. That adds 4 bytes to the 141 that a task takes in the log. No launch waits for the entry, and one is
written within a second even if nothing commits.

Two details were needed.

- A pending attempt's input may run again and give other bytes than those that the absent execution read. Every late execution's input
  digest is therefore compared with the accepted inputs, and a difference supersedes the attempt. Otherwise the check before the commit
  would have caught it, with a false alarm.
- Executions are requested only once the attempt's inputs exist. Otherwise each descendant of a pending attempt would wait in the table of
  lost outputs, which is polled.

In the simulator, 600 workers ran tasks of seconds to an hour (`python -m experiments.interruptions.simulate FAULT`). The night took
4,078.1 s without a fault, after a restart of both schedulers with the workers reconnecting over 5 minutes, and with a successor that
reached two workers for 5 minutes. No execution older than 5 s was stopped, and nothing was recomputed.

With the later rules for duplicates and waiting, those two faults were repeated with outages of 4 s and 5 minutes, and half or all of the workers were cut off for as long.
Every night took 4,078.1 s and stopped no long execution. Three outputs were recomputed when the successor reached two workers for 5 minutes. With half of the workers away that long, 34 were, and 48 attempts were repeated.

On real processes, 60 workers with 10 slots each ran 285 tasks of 20 s on a busy 32-core machine. The only scheduler was restarted while
all but two workers were paused for 6 s (`interruptions.py --fault restart-without-workers`). It adopted all 285 attempts, and the job
took 20.8 s. That is one run.

An owner that cannot reach the stores cannot log its launches. Those are adopted only from the inventories that arrive in time, as before.
An entry holds at most 1 MiB of launches, the oldest first, and the rest follow at once.

Keeping the work does not help a job whose owner can use two workers of 20. The rule that replaced an owner with fewer than two workers
now applies below half of the best scheduler's count, and such a scheduler declines handovers.

## Loading before the claim

The full main job (`run.py nightly --seed 31`) ran on 60 one-core machines with 10 slots each and 8 one-core schedulers.
Machines were cut off after about 35 s, with no connection closed. One run each; every ledger was correct, and no worker was
quarantined, although the first three faults were followed by 2 to 4 handovers each.

| Commit | Lost | Makespan | With submission | Longest commit gap |
| --- | --- | --- | --- | --- |
| 47ad5d8 | Nothing | 81.8 s | 87.2 s | 0.22 s |
| 47ad5d8 | etcd's leader | 84.6 s | 88.7 s | 1.09 s |
| 47ad5d8 | 6 workers | 84.3 s | 88.4 s | 0.23 s |
| 47ad5d8 | A scheduler | 82.0 s | 86.6 s | 2.67 and 3.64 s for its two partitions |
| a7f711e | A scheduler | 75.3 s | 81.7 s | 2.61 and 2.89 s |

A tenth of the job had shown 2.0 s. The miss consisted of about 1.9 s of timeout, 1.2 s of loading 125,000 tasks in a thread
that shares one core with a busy event loop, and 0.6 s of adoption. A timeout of 5 heartbeats would have saved only 0.5 s and
caused more false takeovers. So the successor now loads while the timeout runs. It reads the log's length before the load and
again after the claim, and loads anew if they differ. The partitions were then ready 2.1 s after the fault instead of 2.5 and
3.1 s. The margin is small, and the rest is adoption. The shorter makespan of the last row is due to other changes.

## The rules in 0.5.0

### Adoption

Executions outlive connections and owners. A worker keeps running them, and keeps each result in memory until the owner
says that the log has its attempt. Each log entry also lists the attempts that were launched since the previous one. No
launch waits for that entry, which follows within a second.

1. A new owner defines the partition on every worker. That fences the earlier epochs there, lifts their revocations, and
   is answered by an **inventory** of executions, results and cached outputs. The owner waits for the responsive
   workers, for at most 1.5 s after they have had time to reconnect.
2. It adopts each attempt that an inventory or the log lists, unless one of them shows it superseded, its executions
   disagree, or one of its local inputs is neither committed nor adopted. Both name the attempts of its remote inputs;
   those count as live until their partition's snapshot says otherwise.
3. It logs the adopted set, which supersedes every other attempt of the earlier epochs, and only then launches anything.
4. An attempt that only the log lists is **pending**. Only its descendants wait for it. It gets new executions, like the
   work of any absent worker, and a late inventory restores the originals and cancels the duplicates.

A reconnection within one epoch uses the same inventory. So does a **handover**: a scheduler that stops tells its peers,
which claim its partitions at once. One with several unfinished partitions offers one to a peer that has had none for 10 s.
