# Lost racks and steady preemption

## Problem

Faults had been measured on synthetic nights and small files. The target for `panel` is 1.15 times a model that loses the same workers, when a third of them vanish with their disks, a store and a scheduler,
and when preemption kills a tenth of the executions. Commits must resume in 3 s.

| At first, with `benchmarks/failures.py` on a dedicated 32-core machine | Night | Model | |
| --- | --- | --- | --- |
| `rack --silent` | 230.8 s | 190.5 s | 1.21 times. One partition committed nothing for 11 s. |
| `preemption` | Stopped after 265 s, with 94% committed | 185 s | 41 GB transferred instead of 8, and 40% of the slots idle while the files are large. The host withheld 980 CPU seconds. |

On 60 machines, losing 20 took the night from 455 s to 694 s, where the slots alone allow 555 s. Recomputation began 230 s after the loss.

## The model

`benchmarks/loss_model.py` is the usual model with workers. A lost worker takes its running executions and the audits whose verdicts are still due. Every finished output survives, and a replacement works from its first instant.
A model with placement would have excused recomputations, and a bad placement with them.

Which executions count towards "a tenth" matters. Running ones alone, at 0.3 s each, would need a lifetime of 3 s, in which no audit of 2 to 12 s returns. Counting an audit until its verdict gives 40 s, or half an hour uncompressed. The model
then kills 9.4 to 10% and takes about 1.2 times its quiet night, mostly in a longer and noisier tail.

## What was wrong

`python -m experiments.racks.simulate` runs the real state machines with links of 300 MB/s. The injected audit failures move a night by 10 s either way, so the tables also have the time at which 99% of the work was done.

### A partition starved after its first workers left

We blamed the wait for absent holders, shortened it, and gained nothing: 217.6 s before and after. The remaining tasks by partition then showed one that launched nothing from 62 s to 134 s, and ran alone at the end.

A demand's lead on a worker follows from the worker's position in the partition's order, which was recorded when the worker was first asked. After the loss the partition's own workers were others, on which it still had a stranger's lead.
The workers that did grant were not its own, so it declined them to keep its reference from spreading, for the 60 s after which an attempt takes any worker. The positions now follow the pool.

### The wait for lost outputs was free

The limit was the lost work divided by the *idle* slots, so a busy cluster waited for the whole work as if on one slot. But the job cannot end without those outputs: the idle slots only come later. The divisor is now all of the partition's
slots, and the count of idle ones is gone. That alone recomputed 8 outputs after a power cut whose workers return over 30 s. So once a holder has returned, the others get as long again as it took.

A limit from the slack of the lost samples was rejected on paper. The launch order spends all slack on purpose, and a sample's steps vary fivefold. The price of the simple rule is that short tasks of workers that return after a long absence are recomputed, in about the time that was waited.

### The scheduler did not know half of the copies

A worker counted as a holder from its result on, and an audit's result comes up to 12 s after its execution. With a primary's worker gone, consumers therefore waited for the verdict, and chains were rolled back or recomputed although the auditor had every file.
Outputs that had two copies were copied again.

Now an audit that has ended holds its inputs. Its own output is offered once the other holder is absent. If it differs, the fetch fails and the consumer waits for the verdict as before, so nothing acts on a mismatch early.

### Second copies went anywhere, and blocked the executions

Copies went to the workers in turn, also within the remaining holder's rack, and consumers then fetched them once more. They now go to the partition's first workers in another failure domain. Surplus copies under disk pressure are counted by domain too.
With that, `--failure-domain RACK` is all that racks need: a second concept would only have duplicated the rule for audits.

On the worker, a request for 256 MB claimed all its blobs at once and queued them for the 8 downloads, ahead of every execution's input. Large outputs are now requested three at a time. The simulator has no such queue, so this was not measured alone.

### Two timeouts in a row

A silent rack takes its scheduler and workers together. The successor claimed after 1.7 s, and only then began to wait 1.5 s for the inventories of the same silent workers. It now pings them from its first suspicion, and that silence counts.
In a traced slice, the first entry came after 2.1 s instead of 3.1 s.

## Each change in the simulator

The changes other than the leads were only measured together, but they act on different scenarios: the wait on a rack, and the copies on preemption. A cell has the night, and in brackets 99% of the work.

| Scenario and seed | Model | At first | Wait and copies | And the leads |
| --- | --- | --- | --- | --- |
| Rack, 5201 | 194 s | 218 (195) | 218 (196) | 204 (183) |
| Rack, 3 | 202 s | 222 (199) | 228 (204) | 215 (191) |
| Rack, 4 | 200 s | 219 (198) | 219 (198) | 205 (186) |
| Rack, 2; 5 | 196; 181 s | 217 (191); 206 (185) | | 211 (185); 193 (169) |
| Preemption, 5201 | 184 s | 213 (178) | 206 (162) | 205 (167) |
| Preemption, 3 | 189 s | 212 (176) | 199 (170) | 219 (183) |
| Preemption, 4 | 191 s | 226 (186) | 205 (165) | 195 (166) |
| Preemption, 2; 5 | 186; 178 s | 233 (192); 201 (153) | | 219 (183); 206 (153) |

Over the five seeds, a rack went from 1.11 to 1.06 times the model, and preemption from 1.17 to 1.13, where three seeds remain at 1.16 to 1.18. Preemption recomputed 121 to 247 tasks at first, and 0 to 2 afterwards.
With `--named-racks`, the first code already recomputed nothing, and took 208 s with seed 5201. It now takes 201 s, and recomputed 28 tasks, all in the lost scheduler's partition and behind
released outputs. Presumably their consumers had been verified but not yet logged, and one of their results left with the rack. The shorter wait has no gain of its own here; it is meant for the 230 s on 60 machines, which were not run again.

Of the 26 GB that preemption moves, 8 are references, 6 second copies, 5 the inputs of repeated executions, and 7 those of first ones. A quiet night moves 7.6 GB.

The cost shows in `experiments.turnover.compare lab --variants checkpoints --modes kill-in-turn`, which kills neighbours half a second apart. Seeds 1 to 3 took 113, 102 and 110 s against 117, 103 and 106 s,
but recomputed 507 to 696 tasks instead of 292 to 386, and fetched 8% more. A second copy on the partition's next worker is probably the next to go there. Drained and killed at once, seed 1 took 110 and 135 s, against 82 s quiet.

## On the dedicated machine afterwards

One run each. Transfers and commands had become cheaper meanwhile, and the host withheld 55 CPU seconds from `preemption` instead of 980, so the gain is not that of these changes alone.

| | Night | Of the model | 99% of the samples | Recomputed | Transferred |
| --- | --- | --- | --- | --- | --- |
| `rack --silent` | 214.2 s | 1.12 | 210.0 s | 307 | 7.1 GB |
| `preemption` | 198.6 s | 1.11 | 192.2 s | 4 | 26.1 GB |

After the rack's loss, every remaining slot is busy from 5 s later until the work ends. The excess arises before it, while the machine's CPUs are saturated, and in the tail. Under preemption about 5 of 96 slots idle, for starts and fetches.

Single partitions committed nothing for up to 8 s. We suspected appends that waited for silent workers. In a traced slice, every partition appended again within 2.1 s, and a copy to the stores waited 3 s for a silent source.
The rest is [mostly no outage](#the-gaps-of-single-partitions).

Recomputations have no audits, so those cost nothing. Lost donors of trees cost nothing here either, but all workers share one host's programs, so that case is not measured with hosts that differ.

## The gaps of single partitions

We took the 8 s for a slow recovery, but had never measured the same gaps without a fault. A partition has 50 samples, and commits only when a whole segment of one is verified. In between it appends revocable rows.
`python -m experiments.racks.commit_gaps quiet rack --silent --seeds 5201 2 3` separates the two in simulated time. A cell has the longest gap that overlaps the 5 s after the loss, for each seed.

| | No fault | A lost rack |
| --- | --- | --- |
| Between a partition's commits | 5.7, 3.3, 7.5 s | 5.6, 10.1, 9.9 s |
| Of that, after the verification of the commit that ended it | 0.2, 0.1, 0.0 s | 0.1, 0.2, 0.1 s |
| Between its log entries, if its owner survives | 0.3, 0.3, 0.4 s | 1.8, 1.8, 1.8 s |
| The same, if its owner is lost | | 3.7, 3.1, 3.5 s |

- **No fault is needed to exceed 3 s.** The longest gaps end as soon as a segment is verified. A third of the pending audits has to be repeated, and a verdict takes 2 to 12 s.
  The model shows such gaps too: with seed 5201, single partitions verify nothing for up to 8 s in the 20 s after the loss, and as long without it.
- **The election costs every partition 1.5 s**, which is the simulator's setting, and the entries follow within 0.3 s.
- **The lost owner's partition** also waits 1.75 s for the detection. The simulator refuses heartbeats during the election, so the two add up. Real heartbeats do not pass through etcd, and the traced slice above took 2.1 s.
- With seed 3, one other commit followed its verification by 12.3 s, against at most 3.2 s without a fault. That was not traced. A cut whose two copies were both in the rack must be recomputed first.

Nothing was changed. Only smaller segments would close the gaps, at the price of [storing more intermediates](durable-frontier.md).

## One seed under preemption says little

Three of five seeds took 1.16 to 1.18 times the model. But the model itself, on the job of seed 5201 with 40 of its own seeds, takes 175 to 228 s. Its median is 185 s, and a tenth of its nights exceed 1.10 times that.
We traced two of the three again, after unrelated changes:

| Seed | What it lost |
| --- | --- |
| 2 | The verdict that fails the reference needs 17 s on one worker. It came after 37 s, as it does if two auditors are preempted in turn, and all work until then was rolled back. |
| 3 | It now takes 207.6 s, 1.10 times the model, instead of 219 s. Slots idle from 166 s on, and the rest is a tail of verdicts. |

So a ratio of one night mostly shows which audits were hit. The five seeds' mean of 1.13 is the better figure. A second audit of hubs, and of the tail on idle slots, would remove both losses, and was not built.

## Rejected

| Under preemption, seeds 3 and 4, before the repair of the leads | Night | Recomputed | Copied between workers | Checkpoints |
| --- | --- | --- | --- | --- |
| **As chosen** | 199, 205 s | 0, 0 | 6.7, 6.1 GB | 3.6, 3.5 GB |
| Second copies only of verified outputs | 250, 197 s | 619, 228 | 2.6, 2.3 GB | 3.7, 3.6 GB |
| No checkpoints for turnover | 201, 212 s | 1, 0 | 6.6, 7.3 GB | 0 |

Checkpoints buy nothing here, because each loss is repaired before the next. They stay, since the same count of departures also describes workers that all leave together, which [needs them](checkpoints.md). An estimate that tells the two apart would save a tenth of the bytes.

Duplicating pending audits on idle slots could shorten the tail below the model's. It was not tried.
