# How long to wait for absent holders

[Lost racks](lost-racks.md) has since replaced the idle slots in this rule by all slots, and [revocable outputs](fleet-size.md#a-lost-rack) no longer wait for their chain.

## Problem

An output whose holders were absent for 10 s was given up, whatever it had cost. That is less than a reboot.

| At 903259a | Result |
| --- | --- |
| Both holders of an audited output of 500 s are away for over 10 s | It is discarded |
| `--reuse` while both holders restart | The task runs again, with no wait at all |
| `lab` on 60 machines, half of the workers away for 40 s | 2,397 committed tasks recomputed |
| The same after a power cut, with workers returning over 30 s | 8,812 recomputed, of 8,543 committed |

## The rule

Waiting or redoing is the ski-rental problem: giving up once the wait has cost as much as redoing costs at most twice the
better choice. `partition/failures/absence.py` applies it, with costs from `partition/checkpoints/redo.py`. The limit is the
longer of an output's own chain of executions, and the work of all awaited outputs divided by the idle slots.

The work is pooled because `lab`'s tasks take 90 ms. No single output is worth more than 3 s, but together they are most of the night,
and waiting for them is free while other samples fill the slots.

## What went wrong on the way

All figures are for every worker killed at once each 30 s.

| Version | Result | Cause |
| --- | --- | --- |
| Pooled cost alone, with the scheduler's count of idle slots | `mixed` on real processes stood at 62,465 of 80,036 commits from 190 s until it was stopped at 420 s | Inferred from the wait reasons: a scheduler with nothing to launch had no slots, saw none idle, and so would have waited for the whole work on one slot. |
| A partition with nothing to launch counts its whole share as idle. The pooled limit halves after each wait in vain. | `mixed`: 169 s. Simulated `lab`: 265 s, with every slot idle for 140 s | A reference of 1 s was pooled with 2,000 other outputs, and nothing could run without it. Each uncommitted attempt also counted all its descendants, so chains counted many times. |
| Hubs and the inputs of recomputations wait only for their own chain. An uncommitted attempt adds only its own work. | Simulated `lab`: 134 s | |

The first wait of a job still leaves the slots idle for 14 s there. Nothing distinguishes it from a reboot. A new worker's name on the
same host would, but two Slurm jobs can share a host, so it was not used.

Three smaller findings:

- **A floor is needed after an outage.** With none beyond the 1.2 s of a redial, the fault test that cuts off all workers for 4 s recomputed two
  outputs of 10 ms. TCP connections resume one by one, each at its own retransmission timer. So no output is given up within 10 s of the
  first return after all workers were absent. Workers with new names do not start that interval.
- **An output without a verdict used to wait for its audit's copy, without limit.** When a chain of such outputs is lost, each audit needs the previous one's
  output, so the chain takes one audit delay per task. An attempt whose own audit waits for an input is now superseded like an audited one.
- **Such retries were urgent,** because every task with a history is, and urgent executions go to any worker. New workers then fetched the
  references of all partitions. Without the history, simulated `lab` fetches 78-96 GB instead of 98-122 GB (seeds 1-3), and takes 129-141 s instead of 138-142 s.

## Eviction across schedulers

A scheduler without executions took the cluster for stalled, and evicted outputs that only another partition's tasks read. Its
partition had written its last log entry, so the recomputations were not counted either.

Asking the workers whether any scheduler uses them would only narrow the window. Instead, eviction first moves outputs to the stores, which
loses nothing, and never deletes the last copy of an exported output. A settled partition appends an entry when its counters change.

## On separate machines

`lab --samples 400 --seed 32` on 60 one-core VMs at be67c78, with the fault about 55 s into a night of about 104 s. One run each, and both
ledgers were correct.

| Fault | Time | Recomputed | At 903259a |
| --- | --- | --- | --- |
| Half of the workers cut off for 40 s | 130 s | 260 | 2,397 |
| Power loss on every node, with workers returning over 30 s | 164 s | 10,417 of 10,484 committed | 8,812 of 8,543 |

The power cut was not improved, although its simulation was. We had blamed the waiting, but the bytes were gone: a worker flushed only the
outputs of executions that took 5 s, and the one whose log we read was deleting corrupt blobs after its return. Every
output in a chain of short tasks is recent, so the whole chain is lost however long the night has run. [power-loss.md](power-loss.md) has the fix.

## The remaining fixed times

| Time | Now |
| --- | --- |
| 10 s after an outage | The connections' own timeout of 12 s. Until then a holder is not known to be silent, so no cost can replace it. |
| A draining worker waits 60 s for a silent owner | It waits as long as it had worked for that job, plus the same 12 s. A worker that holds hours of work outlasts a long failover, and one with seconds of work exits sooner. |

## The rules in 0.5.0

### Absent workers

- The executions of a worker that has disconnected, or is silent for 2.5 s, are **duplicated**. The first result of each
  role counts. A duplicate is cancelled if the worker returns and its original has run for longer.
- That timeout doubles, up to 20 s, each time that a silent worker responds again.
- An absent worker's outputs get a second copy again if that is cheaper than their expected loss. Tasks
  wait for an output without any copy for as long as the longest chain of executions that would be repeated, and until the
  idle slots could have redone all awaited outputs. The second limit halves after each wait in vain, and does not apply to hubs or to the inputs
  of a recomputation. The wait starts again whenever an awaited output returns, and ends if its worker returns without it.
- A worker that has been absent for 15 s is still a source of another partition's output if it responds to that partition's owner.
- A draining worker hands over the outputs that no other worker or store holds, to other workers or else as checkpoints. It exits when the
  owners of all its partitions agree. An attempt whose output left with it unverified runs again unless that returns.
