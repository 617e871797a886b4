# Drains and turnover on a durable frontier

## Problem

Up to 2a12099 a drain did two jobs. It saved work, and it kept committed outputs from being lost, for which it had a majority of stores retain every command's output and waited for that.
With the [durable frontier](durable-frontier.md) a committed output is safe before any drain, so only the first job remains. The targets stay: with every worker replaced each 30 s, a night may take
2 times as long if the workers drain and 2.5 times if they are killed at once, and a drain recomputes nothing.

## What a drain does now

A needed output that no other worker or store holds goes to a worker that stays, or else to one store as a checkpoint. Three rules that protected against the loss of a checkpoint are gone:
handing a checkpointed output to a worker as well, copying an ended job's outputs to a majority, and a flag that told the stores whether checkpoints might be only copies.
The flag had set apart the precautionary copies of every command, which no longer exist. Losing a checkpoint now costs the work behind it, and nothing else.

The first port made a worker wait while its partition had any commit or copy in progress. A hanging copy of a cut then held a drain whose outputs already had checkpoints.
A worker now waits only for outputs of its own that have no checkpoint.

## Outputs that are unverified in the drain

No store may take these. We expected revocable rows to make the old rule for them needless, since a verified output that is lost is simply recomputed. Without the rule,
`run.py mixed --output-bytes 8192 --turnover drain` recomputed 37 tasks over 155 departures of workers.

| Option | Verdict |
| --- | --- |
| Verify and recompute them | The least work for a reproducible task: one execution. A task with a stamp pays that one and then two more. The log gets rows whose bytes are known to be gone. |
| The worker waits until they are verified | Not built. The missing audit may need a worker that starts only after this one has left. |
| **Withhold the verification; supersede the attempt unless the output returns** | Kept from 2a12099. It costs two executions and an audit delay for each. |

So "recomputes nothing" is about verified work. The attempts that were unverified in a drain of every worker count as attempts, not in `recomputed_count`. In the simulated night below there were 9 more than in the quiet one.

## Figures

`python -m experiments.turnover.compare lab --variants checkpoints` runs the real state machines in simulated time, with 400 samples, 60 workers and seed 1. Recomputed tasks are in brackets.

| Code | Quiet | Drained at once | Killed in turn | Killed at once |
| --- | --- | --- | --- | --- |
| 2a12099 | 84 s | 121 s (0) | 105 s (404) | 138 s (5,330) |
| Durable frontier | 84 s | 113 s (0) | 110 s (401) | 131 s (4,958) |

Each night copies 1.06 GB of cuts, which are mostly the references. The checkpoints are 3.9, 2.4 and 4.3 GB, against 4.2, 2.4 and 4.0 GB.

On real processes, `run.py mixed --output-bytes 8192` with sleeping tasks took 84 s undisturbed, 116 s drained (1.37 times, 0 recomputed) and 141 s killed at once (1.67 times, 14,910 recomputed).
That is one run each, with correct ledgers, on one 32-core machine whose load from other work was 30 to 70. The run with the 37 recomputations took 185 s under a similar load, so these times vary widely.
2a12099 was not run beside them.

## The first workers to join fetch more references

A reference is now on the stores, so its consumers can start as soon as the first new workers join. Until the others have joined, those few count as the own workers of every partition. In
`test_replaced_workers_do_not_fetch_every_reference_while_attempts_wait`, 16 workers fetched 52 to 62 references in four seeds, against 40 to 45 at 2a12099, and the job took 43 to 45 s against 40 to 44 s.
Before, the recomputation of the references had hidden the interval in which workers join.

Now no worker is a partition's own during the 1.2 s in which the registry expects the others after an outage, so only holders of a large input get its consumers.
Over six seeds, the fetches fell from 52 to 62 to between 32 and 48, and the job took 37 to 42 s instead of 43 to 45 s. Workers that join over a longer time, or beside survivors, are not covered.
