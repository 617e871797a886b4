# Disk as a scheduled resource

Eviction now moves outputs to the stores first: see [absent-holders.md](absent-holders.md#eviction-across-schedulers).

## The problem

`nightly --samples 400` with 64 KiB outputs, on four workers with 40 MiB each, stopped at 1,458 of 20,033 tasks. Launching
by longest remaining path runs the job level by level, so all 400 samples hold files at once: about 400 MB at the widest
level, where one sample needs 2 MB.

## Options

| Option | Verdict |
| --- | --- |
| The scheduler adds up the sizes of its pins | It misses other schedulers' pins, external files and failed jobs. The worker reports one number instead: the share of its budget that it cannot evict. |
| Always launch depth first | A consumer then starts right after its producer, which maximises what a failed audit undoes (speculation-policy.md). Used only under pressure. |
| Depth first by task index | A join lies in another stratum than its samples, at a later index, and would starve until every sample had started. |
| Shortest remaining path first, in order of arrival (chosen) | The existing ranks, reversed. A new sample starts only when nothing deeper is ready. |
| Admit a task only if its output fits | Output sizes are unknown in advance. |

The steps are in docs/architecture.md. The order changes at 40%, because the samples that are open by then still grow.

## Result

The same job finishes in 147 s (one run, shared machine, `cluster up --workers 4 --disk-mb 40`). About 650 results are
unverified at any time. A file is freed only when its consumer commits, so the rate is the budget divided by the audit delay.

The conditions for a spill, and a limit on recomputations, came later: see [the bug](bugs/placement-full-disks-never-spill.md). The inputs of one very wide join must still fit on a disk.
