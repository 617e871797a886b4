# A saturated scheduler that counts as down

## Problem

With no fault injected, `nightly` reported "1 scheduler down" for about 4 s in two of three runs, and six partitions of the [whole night](full-night.md) changed their owner.
A store reports a scheduler after 3 s without its status. A peer replaces it after 1.75 s without a new heartbeat, if it has also sent that peer nothing for 0.75 s.

## Cause

We expected one blocking call: the loading of a job, or the throttle's walks, which an [earlier check](promise-check-frontier.md) had blamed. Two runs found none. They sampled the stack whenever the event loop had not run a timer for 0.15 s of CPU time.
The longest such interval had 0.29 s, and the long ones were ordinary **rounds**: reading the reports of every ready worker, and the step that refills them. A round grows with the backlog, up to all the work that the workers had queued.

While a scheduler is saturated, some worker is always ready, so every iteration of the event loop had a round. And a coroutine advances one wake-up in each iteration. A heartbeat passes a timer, a task for each store, the reply's future,
`asyncio.wait` and its own task. In a trace with rounds of about 0.3 s, the reply took 0.9 s to reach the state machine. Statuses and log entries waited in the same way.

## Options

| Option | Result |
| --- | --- |
| Longer timeouts | Not tried. They slow every real failover, and the delay grows with the load. |
| Heartbeats from a thread | Not tried. It would vouch for an event loop that hangs. |
| Read only some workers in each iteration | Not tried. A worker's silence is counted in checks, which is sound only because a round reads all of them. A starved scheduler would expire its workers. |
| After a round, pause for 2% of its duration | Little gain. The tick that was due took the pause's 5 ms by itself, and the next round began before any coroutine had advanced. |
| **After a round of over 20 ms, 8 iterations without one** | Each chain of wake-ups runs to its next real wait, so a heartbeat leaves after every round. Nothing sleeps, and short rounds are unaffected. |

Each row below is one run of `run.py nightly`, beside the other of its pair, on a 32-core machine with a load of 80 to 100 from other work. The first pair has `--samples 10000 --schedulers 2 --workers 100 --slots 2`,
and the second `--samples 2000 --time-scale 0.003 --audit-delay-scale 2 --schedulers 1 --workers 40 --slots 2`.

| | Between heartbeats: 90th percentile, longest | Between statuses | Makespan |
| --- | --- | --- | --- |
| Before | 1.78, 2.35 s | 1.73, 2.32 s | 75.8 s |
| The pause | 1.63, 2.09 s | 1.59, 2.11 s | 76.4 s |
| Before | 0.74, 1.58 s | 1.33, 1.80 s | 27.2 s |
| The iterations | 0.43, 0.68 s | 1.14, 1.44 s | 25.8 s |

## On a dedicated machine

`run.py nightly --samples 12000 --workers 600 --slots 1 --schedulers 6`, alternating, at 532fe681 and with the change. Every ledger was correct.

| In the order of the runs | Before | After |
| --- | --- | --- |
| Between heartbeats: 99th percentile | 2.33, 1.72, 1.77 s | 0.71, 0.77, 0.48 s |
| The longest | 2.66, 2.18, 2.55 s | 1.10, 1.68, 0.62 s |
| Makespan | 55.9, 51.8, 52.3 s | 57.2, 55.9, 48.0 s |
| Seconds that the CPUs waited for the host | 524, 116, 24 | 274, 212, 14 |
| CPU time of the stores | 28, 33, 33 s | 41, 46, 42 s |
| Runs with a scheduler reported down | None | The second |
| Instant tasks a second, with `--samples 8000 --time-scale 0 --workers 16 --slots 64` | Not finished; 70,000; 112,000 | 110,000; 107,000; 99,000 |

The stores work about a third more, presumably because log entries no longer wait for several rounds either, and are smaller.

**The report is not gone.** Heartbeats now stay below the 1.75 s of a takeover, which every earlier run had exceeded. But one run still reported a scheduler down, and we do not know when.
Gaps were recorded only while a scheduler had a partition, so the loading of the job remains a candidate, as does the host, which withheld 212 s. In one of three later runs of the whole `nightly` the report came after 67 s, long after the loading, while the host withheld only 7 s. The next step is to log at each store when statuses arrive.

A single round of over 1.75 s still loses the partitions, as a paused process does. The whole night was not run again, so that its changes of owner had this cause is an inference.

Our first tracer patched asyncio's event loop and found no long iteration at all, because nodes run on uvloop.
