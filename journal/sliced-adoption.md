# A takeover that does not block the event loop

## Problem

A takeover was one call on the event loop. In a night on 72 machines those calls took 1.0 to 2.3 s, and peers replace a silent owner after 1.75 s. [The bug](bugs/adoption-blocks-heartbeats.md) has the consequences.

We expected the verified rows to dominate. They did not. The input for the figures below is a partition of `panel` with 62,500 tasks, recorded in the simulator after 50 s and an outage of 3 s.
It has 9,364 verified rows, and its 60 inventories have 21,820 executions and 53,848 holds. The holds take a third of the time and the executions most of the rest. No function has more than 7%.

## Options

| Option | Outcome |
| --- | --- |
| A longer timeout for a peer that has just claimed | This was the previous design, with 25 µs for each task. It also protects a hung owner, and the load can use it up. Deleted. |
| Heartbeats from a thread, or a message that says "adopting" | Not built. The scheduler's other partitions and its status would still stop, and a thread vouches for a loop that hangs. |
| Adopt on the loader's thread | Not built. Results and holds change tables that all partitions share. |
| Queue all events while the slices run | Not built. The state machine would be unchanged, but connections would open and close behind its back, in code that the simulator does not run. |
| Activate the partition first, and treat its inventories as late ones | Not built. Ticks would duplicate the executions of every worker whose inventory waits. |
| **Keep the partition inactive until the last slice** | Chosen. |

The phases are generators that yield after 512 items, and a step runs them for at most 0.1 s.

1. Verify the restored rows. This needs no inventory, so it overlaps with the wait for them.
2. Open the adoptable attempts.
3. Apply each worker's holds and finished results. A worker that leaves or sends another inventory ends its own slices.
4. In one call, activate the partition, attach the running executions and apply the reports that have arrived since. That is in proportion to the slots, not the tasks.

A result in phase 3 can request an execution, such as the comparison after a failed audit. The partition's router keeps those requests until phase 4, so placement never sees an inactive partition.

Slicing the takeover was not enough. The rows of most partitions descend from a reference in another partition, so they are verified only when its snapshot arrives, after the takeover. A hub's audit does the same without a fault.
The frontier now stops after 4,096 attempts, and the next ticks continue. A job without blobs has no such limit, because it plans no commits singly.

A quarter of the simulator's seeds use slices and a frontier of two items, and one slice in a step. Of the first 600 seeds one failed, through a gap in the checker: a snapshot superseded an adopted attempt and, in the same event, failed
its task for an input that may not be omitted. The checker took that for a failure by the task's own errors.

## Speed

CPU seconds for the partition above, in nine alternated runs each on a busy machine.

| | 8c98e6bd | Now | Where |
| --- | --- | --- | --- |
| Decode and filter the log | 0.04 to 0.05 | 0.05 | Before on the event loop, now on the loader's thread |
| Build the partition | 0.15 to 0.17 | 0.13 to 0.16 | The loader's thread |
| Adopt | 0.81 to 0.92 | 0.56 to 0.69 | Before in one call, now in slices |
| Release the partition | Not measured | 0.03 | One call |
| A full garbage collection | Not measured | 0.05 to 0.08 | One call |

Holds in bulk, the stored digest of an input, and counts of remote inputs from an array together saved a fifth, and the rest comes from cheaper code for all outputs. **Adoption is therefore only about a quarter faster.** What remains is about 7 µs for each row, execution and hold,
spread over the same code that handles ordinary reports. Releases and collections were left as they are.

The log is read with 16 requests of 32 entries in flight, instead of one of 64. That turns the 8 round trips of a log of 500 entries into one. It was not timed by itself, and holds up to 1,024 undecoded entries in memory.

While the loader's thread runs, the event loop can wait 5 ms for the GIL after a system call. 600 sends and receives beside a spinning thread took 0.26 to 0.32 s with that default, and 0.17 to 0.18 s with the scheduler's new 0.2 ms.

## The silences of a minute

In one night, two schedulers were silent for 52 and 65 s while each loaded its fourth partition. Schedulers and stores now log the stacks of an event loop that does not respond for 1 s.
A thread samples them, because `faulthandler` reads frames without the GIL. The same power loss was repeated on 72 machines before any fix, and the longest block was 2.3 s. **So the cause is not proven.** Simulated takeovers with 600 workers showed two candidates.

- One step was [quadratic](bugs/inventories-list-unlogged-attempts-again.md), and grows with the outage and with each takeover that ends before its first entry. That night had an outage of 31 s and 76 claims.
- If the workers connect over 2 to 4 s, the takeover ends with a few inventories. It then adopted 4,584 attempts as running where about 680 were, and spent seconds on their duplicates. A cold start now [keeps the connections](cold-start-of-schedulers.md).

## What is still one call

A snapshot takes time in proportion to the edges between its two partitions, and an inventory that arrives after the takeover in proportion to its worker.
