# What pinned trees and the durable frontier cost on whole nights

Both redesigns and the stores' flush window were timed together against 9f95422, the last release before tracing. The commits alternated on a dedicated 32-core machine with one disk.
No ledger had a violation. The changes were not timed one by one on these nights; their own entries have figures from a busy machine.

| `lab`, 160 samples, 24 workers | Seconds | CPU seconds: commands, workers, schedulers, stores | Quorum incidents |
| --- | --- | --- | --- |
| 9f95422 | 141.5, 89.7, 87.3 | 486 to 508, 199 to 211, 57 to 61, 31 to 33 | In 2 of 3 runs |
| 51ca95c5 | 133.2, 89.0, 89.1 | 683 to 687, 206 to 214, 63, 48 to 49 | None |

The host withheld CPU during the first pair, whose CPU times are left out.

| `panel`, 400 samples, 6 workers of 16 slots | Seconds | Median CPU seconds, likewise | Outages of the stores |
| --- | --- | --- | --- |
| 9f95422 | 190.9, 191.3, 220.8 | 1,874, 325, 165, 98 | 2 or 3 in every run |
| 3e84aabd | 204.7, 219.6, 209.0 | 2,620, 345, 199, 122 | 1 in two runs |

We expected the end of tracing to restore the speed of 9f95422. It did for `lab`, and not for `panel`, whose median is 9% longer, although within the older commit's range.

- An execution costs 11 to 16 ms more CPU. A command's slot time is within 3 ms of plain bash on a busy machine, because its sandbox and its bash are started beforehand, so that
  measurement hid the cost. It was not profiled on these nights. The suspects are the 34 binds of the system tree, the generated files of the machine's size and the tracer.
- The stores copy the references as cuts: 990 MB in `lab`, and 565 MB in `panel`, whose references are 540 MB. The counter has no breakdown; if it includes all of them, the other cuts are 0.17% of 14.9 GB.
- The remaining outages were reported as a store's disk that completed no operation. The workers' writes on the shared disk are outside the [stores' window](bulk-writes.md), which is the likely cause.
- A new host's first job took 32 and 61 s instead of 7 and 8 s, and its copy of 6 GB was complete after 66 and 116 s. The design wanted the hash beside the first commands, but a pin needs it first.
