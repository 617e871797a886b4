# Peers: a fair comparison with Ray and Dask

## The problem

Neither Ray nor Dask has audits, so a driver must add them, and a careless driver decides the result. Sleeping through an audit
delay in a task would hold a slot 400 times longer than the work does. Submitting in file order would leave deep chains for last.

```
python3 -m venv .venv-peers && .venv-peers/bin/pip install -e '.[peers]'
.venv-peers/bin/python -m benchmarks.peers.compare night    # or lab, overhead or saturated
```

This needs Linux with `unshare`, `ip` and user namespaces. Prefix the command with `taskset` to give every system the same subset of cores.

## What the drivers do

One coordinator serves both peers. It starts a task once its inputs are verified, longest remaining path first, runs the two
executions at the same time on different workers, holds the verdict in a timer heap for the audit delay, and retries on a mismatch.
It uses forerun's compiler, partitioner, output function, CPU burner and fault injector, so those cost the same everywhere. The
ledger names the process that really ran each execution, and the checker reads it after every run.

The peers get these advantages: no TLS, no durable commit, no transfer between workers (outputs travel inline), a warm-up, and a
ledger written after the timer stops.

| System | Placement | Different workers by | Priority |
| --- | --- | --- | --- |
| ray-tasks | Ray's scheduler | A runtime environment and half of the slots per role | Ray has none, so the coordinator submits a bounded window |
| dask-tasks | Dask's scheduler | Worker restrictions, half per role | Dask's own, and the window |
| ray-actors, dask-actors | The coordinator, on one actor per slot | The two least loaded actors | The window |

The actor forms bypass the peer's scheduler, but a user who needed speed would find them. **Compare against the fastest row.**
Every form makes one call per execution. Batching executions into actor calls was not built: that would be our own scheduler and
worker with the peer as a transport, and it would probably be several times faster than any row.

## Isolation

By default both libraries contact outside addresses. The driver turns that off and refuses to start unless loopback is the only
interface; `compare.py` creates that network namespace. Under `strace -f -e trace=connect,bind`, every IP address that the four
systems used was a loopback address. The versions are pinned to the ones that were checked.

## Cases

| Case | Job | Slots | Model | Ideal waiting |
| --- | --- | --- | --- | --- |
| night | `nightly --samples 1600 --work cpu` | 24 | 75-77 s | 153-161 s |
| lab | `lab --samples 160`, here with `--seed 3` | 24 | 75-77 s | 155-158 s |
| overhead | `nightly --samples 2000 --time-scale 0` | 16 | | |
| saturated | `nightly --samples 1700 --time-scale 0.004 --work cpu` | 8 | 84-85 s | 92-93 s |

The saturated case first used a time scale of 0.002. Its 1.8 ms tasks measured the peers' overhead and not the lack of room for
speculation. 0.004 is about the largest scale at which waiting through 30 levels still fits in a 90 s run; at 3.6 ms a task,
overhead still shows. `forerun-off` is the row that isolates the gain from speculation.

## Tuning tried

**These are single runs on 8 cores of an overloaded shared machine** (load average 10 to 130 on 32 cores). In runs that were
sampled, the workers' threads waited for a core up to 17 times as long as they ran. One setting gave 2,940 and 1,332 tasks/s in two
runs. The figures guided the defaults and are not results.

Empty tasks, 15,000 to 20,000 of them, 4 workers unless stated. Depth is the executions submitted at once per slot.

| System | Setting | Verified tasks/s |
| --- | --- | --- |
| ray-actors | 1 coordinator, a completion callback per call | 907, 1,041 |
| ray-actors | 1 coordinator, `ray.wait` every 1 ms | 1,400 |
| ray-actors | 2 coordinators | 781, 1,051 |
| ray-actors | 4 coordinators, depth 64 | 2,940, 1,332 |
| ray-actors | 4 coordinators, depth 256 | 914 |
| ray-actors | The same, with a `ray.wait` timeout proportional to the pending calls | 3,028 |
| ray-tasks | 1 coordinator, 6 workers, roles compete for CPUs | 816 |
| ray-tasks | 2 coordinators, half of the slots per role, `ray.wait` every 1 ms | 300 |
| ray-tasks | 1 coordinator, half of the slots per role, proportional timeout | 621 |
| dask-actors | 1, 2 and 4 coordinators | 1,023, 1,144, 1,212 |
| dask-tasks | 1 coordinator, depth 4,096, a graph every 100 ms | 748 |
| dask-tasks | 2 coordinators, depth 1,024, a graph every 100 ms | 940 |

- A Ray caller is the bottleneck before its workers are: a profile put two thirds of the coordinator's main thread inside Ray's
  submit call. Hence several coordinator processes, one per partition.
- Callbacks ran on a second thread that used as much CPU as the first and shared its GIL. Polling removed that, and introduced a
  handicap of our own making: `ray.wait` is linear in the pending calls, so a deeper window made Ray slower.
- The environment settings (Ray: no task events or metrics; Dask: uvloop, `worker-saturation=inf`, no stealing, profiling or garbage
  collection) come from the design study and were not measured one by one. Ray also keeps its idle workers.

## On a dedicated machine

[detailed-figures.md](detailed-figures.md) has the results. With instant tasks, the extrapolated tuning gave 8,194 tasks/s for Ray (8 coordinators,
depth 128) and 7,889 for Dask (12, depth 32). 12 coordinators with depth 256 gave 9,081 and 11,006, one run each, and became the
default. Both are several times the design study's figures, on which the target of 20 times Ray was based.

On `night`, both peers came within a few percent of ideal waiting (153-161 s), so no tuning can help them there. Twice that
leaves forerun 80 s for a model of 75-77 s: the target has almost no margin, and a contended host took it away.

## Commands and files

On `lab`, Ray runs each command in plain bash and hashes its output once. The primary execution renames the file into a directory
that all workers share, and `inputs` is a link to that directory. So Ray pays for no sandbox, staging or transfer; passing the files
through its object store could only add to that. The same checker reads both systems' ledgers. The actor form submits one execution
per slot, because a queue behind a long command would delay more than the round trip that it hides.

With `--seed 3`, ray-actors took 164.0 s in one run at a load average of about 40, with a correct ledger. Ideal waiting takes 156 s, so
another peer that waits for audits could gain about 5%. HyperQueue 0.27 installs from PyPI, but for that reason got no driver.
ray-tasks took 268 s while the load average rose to 195, which says nothing about Ray.

## Unequal machines

For `mixed`, one threaded Ray actor stands for each machine, and the coordinator packs `cpus` and `memory_mb` as the model does
(`benchmarks/peers/packing.py`). Ray's own scheduler with 26 nodes was not tried, because the actor form had won every other case. It took
190.8 to 195.9 s against 185 s for ideal waiting, so a better peer could gain about 5%.

## Open doubts

- The design study reached 2,061-2,365 tasks/s with Ray tasks (12 workers, four submitter actors) and 1,203-1,238 with Dask tasks. A
  best row below those on a quiet machine means that these defaults are mistuned; `--tuning` changes them. Our ray-tasks is
  probably slower than that study's: separate drivers and roles cannot share worker processes, and Ray started 15 for 4 slots.
- About a dozen runs, nearly all on Ray, failed under limits of 35 to 80 s. The four that were inspected were still making
  progress, and the others were not diagnosed.
