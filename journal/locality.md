# Placement for files

## The roofline of `lab`

With 400 samples on 60 one-core machines, whose raw TCP moves 55 to 90 MB/s:

| Resource | Per worker | Time |
| --- | --- | --- |
| Slot time | 670 executions of 90 ms, times 1.06 to 1.11 for bash | 64 to 67 s |
| Intermediates, if every input is fetched | About 430 MB | 5 to 8 s, which can overlap execution |
| References, if all eight are fetched | 800 MB | 9 to 15 s, on the critical path when first needed |
| Hashing, once per file | About 1.5 GB | 1.3 s of CPU; hashing for every use read 9 to 17 GB |
| Sandbox and worker CPU | 14 ms per execution | 9 s, which can overlap a sleeping command |

The zero-overhead model takes 73 s. What cannot overlap is the chain of references at the start.

## Options

`python -m experiments.locality.compare` runs the real scheduler and worker state machines in simulated time, with
50 MB/s per receiver and 4 schedulers. It is a model, one seed.

| Placement | Time | References per worker | Intermediates per worker | Distinct pairs of workers, of 1,770 |
| --- | --- | --- | --- | --- |
| Per task, on the first worker with room | 87.8 s | 558 MB | 430 MB | 740 |
| Least waiting plus transfer time | 83.3 s | 402 MB | 340 MB | 1,044 |
| The same, plus 0.4 s for any transfer while saturated (chosen) | 83.6 s | 425 MB | 182 MB | 1,358 |

The plain cost model keeps few chains in place: 2 MB costs 40 ms, less than one queued task. But while every slot has work,
waiting in a queue costs nothing, and a transfer costs CPU on two one-core machines, which the model does not charge.
Halving the bytes was preferred for that reason.

Fixed pairs of workers were not built. They would leave each worker one partner, so that health could not tell the two
apart before a retry, and two machines with the same defect would agree on every task. The worry that sticky placement
would also reduce the variety of pairs was wrong: pairs last for one sample, and there are more of them than before.

A consumer often starts before its input's audit result is due. The auditor then counts as a holder, since it very
likely has the same bytes. That reveals no verdict: if it has others, it fetches the primary's.

## On 60 machines

`run.py lab --samples 400 --seed 912`, 4 schedulers, at d158352: 115 s on freshly booted machines, against 277 s at
db27b0b. Only 4 tasks had committed after 27 s, in part because each worker's first command waited for the fingerprint of the
host's programs, once per level of the reference chain. Workers now start that scan when they start. A second run, which
found some of the first one's files still cached, took 95 s.

## On 600 machines

`run.py lab --seed 5`, 16 schedulers, at 3458c19, one run: 128.6 s against the model's 81 s, with 331 GB transferred (550 MB
per worker). 20 tasks had committed after 20 s. Commits then ran at 2,350 per second from 30 to 92 s, and the last 45,000
took 35 s. The median machine was 58% busy at the peak, and schedulers used 37 to 52 s of CPU each, so neither is saturated
throughout. The start and the tail are the parts to profile.

## What is left for outputs of 16 KiB

`nightly --samples 4000 --output-bytes 16384` on 60 workers took 3.2 ms of worker CPU and 0.43 ms of scheduler CPU per task
(shared machine, load 90). At 2 million tasks that is more than 32 cores supply. A third of the scheduler's time is
placement, one execution at a time, and a quarter is sending small frames. Releases now wait for the next frame.
