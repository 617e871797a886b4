# The figures of 8b1ddf2 on separate machines

Each mechanism had been measured at the commit that added it, on different machines and often beside other work. These runs
measure them together. One set of 632 freshly booted VMs ran everything, and every ledger was checked. The machines' speeds differ by up to 2 times.

| Run | Machines | 8b1ddf2 | Earlier |
| --- | --- | --- | --- |
| `lab --seed 51` | 600 one-core workers, 8 schedulers | 106.2 s, 1.34 times the model | 109.2 s at 903259a |
| `nightly --work cpu --seed 51` | The same, 16 schedulers | 85.2 s | 84.1 s at 903259a |
| `lab --samples 400 --seed 32` | 60 of those workers, 4 schedulers | 94.7 s, 1.21 times the model | 101.8 s at 903259a |
| The same, drained | Another 60 | 155.9 s, nothing recomputed | 181 s before the fix of the references had its final form |
| The same, killed in turn | Another 60 | 152.7 s, 400 recomputed | 143 s |
| The same, killed at once | Another 60 | 171.5 s, 2,004 recomputed | 197 s |

The main job on one machine took 117.1 s at 438bc07, under load ([baseline.md](baseline.md)). In three alternating pairs on a
dedicated machine, it takes 82.2 to 83.4 s at 49122b2 and 82.8 to 84.4 s at 3c60128. Grants cost it no time that matters, but 33% more CPU in the
schedulers and 26% more in the workers.

## Where 600 machines lose

The timeline has 3 commits after 15 s, and about 5,400 executions a second from 22 s on. The last samples are released at 100 s.
So 600 machines lose about 11 s more than 60 do. The 150-worker run in [locality.md](locality.md#after-grants) showed two causes, a
later start and idle slots at the joins; this timeline has the same late start, and a dip at 80 s.

## Killed in turn is at its limit, not inside it

The ratio for `lab` was 1.46 in one run and 1.61 in the next. The two runs, on different machines, differ by 7%, and
their undisturbed nights by 3% in the other direction. Only 400 tasks were recomputed, but 81 GB moved instead of 25, so the time goes into
filling empty caches. With eight partitions, each worker needs fewer references, and one run took 133 s ([checkpoints.md](checkpoints.md)).

`mixed` in turn took 116, 121, 125, 141, 146, 157, 161 and 175 s on eight 8-core VMs, with 2,400 to 3,700 recomputed tasks in each. Seed 11 alone
gave 121, 141, 175 and 116 s. As [before](checkpoints.md#a-regression-that-was-not-one), the spread follows the machine and not the seed.

## Outputs of 16 KiB got slower

`nightly --output-bytes 16384 --workers 24 --slots 25 --seed 4` took 136.5 and 145.6 s on the dedicated machine at ffc20ba, against 101 to 105 s recorded for
903259a. It had not been run since grants replaced shares, so the commit at fault is unknown. The faster run used 2,950 CPU-seconds, or 92 s of all 32 cores.

A quarter of it (`--samples 10000 --workers 6 --schedulers 2`), both commits side by side on one machine, one run each:

| | 903259a | a3d1521 |
| --- | --- | --- |
| Time | 100.5 s | 109.8 s |
| Schedulers' CPU; workers' CPU | 109 s; 492 s | 165 s; 548 s |
| Transferred | 1.5 GB | 2.2 GB |
| Scheduler memory per task | 302 B | 356 B |

Each worker's process is saturated in both. In 1,028 samples of a scheduler, dispatch has 38%, of which `choose_worker` has 11 points, and reports have 23%.
The extra transfers suggest that fewer tasks run beside their inputs. That is a guess, and no fix has been tried.

## What went wrong

A rename of constants broke `benchmarks/wdl.py`, and only a run on a VM showed it, because mypy checks the source alone.
`mypy --check-untyped-defs benchmarks`, filtered for missing attributes, finds such faults in a minute.

Three tests each failed once in a full run, all in the same way: `Path.rglob` raises when a directory vanishes during the walk,
and a worker now deletes an execution's directory after it has reported the result. Tests list a running node's files with `glob.glob` or `os.walk`.
