# Looking for cliffs

Four cliffs had been found by accident and fixed one by one. To find the next ones on purpose, `python -m benchmarks.cliffs`
grows sixteen jobs tenfold, each in one dimension. Current figures are in docs/performance.md.

No case grew by more than 8.1 times in the first series. The ratios hid more than they showed, because a cost that is
linear and ten times too high passes. The CPU time per unit was the useful column. On a dedicated machine, shortly before 747b422:

| Case | Finding | Follow-up |
| --- | --- | --- |
| 10,000 one-line commands on 12 slots | 25 ms of CPU per execution, where one slot alone adds under 5 ms | [sandbox-cpu.md](sandbox-cpu.md) |
| A shuffle of 1,000 by 1,000 outputs of 6 kB | 200 µs per input and execution | [small-outputs.md](small-outputs.md) |
| 3 joins over 40,000 outputs of 4 KiB | 2.8 GB of memory for 160 MB of outputs | The inline limit, in the same entry |
| One command over 40,000 inputs of 5 kB | 27 s. Each input became a file of the cache and was then copied, and creating a file took about 250 µs. | 39a49b9 copies small inputs straight from packs. The whole case then took 12.7 s instead of 28.5 s: one run each, with other changes in between. |
| A stored directory of 100,000 files | 54 s, for the same reason | Left. A worker builds the tree once, and discards it when one of its cached files is suspected, which a pack does not record. |

## Mistakes in the measurement

- A million independent tasks seemed to hang. All were published, so the benchmark was timing the export of a million files.
- `status` once took 2.4 s. The benchmark was verifying a 200 MB ledger in the process that polled, on a loaded machine. Without either, it took 0.85 s.
- A child's `ru_maxrss` starts at its parent's, so a small case inherited the memory of the job that was built before it.
