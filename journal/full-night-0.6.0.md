# The full night on 600 workers

The whole `panel` ran once at 89a6d6c6, with the new seed 6301: 2,000,417 commands, compressed 20 times, from a bucket to a bucket. [full-night.md](full-night.md) has the method and the earlier night on 452 workers.
The 600 workers of 16 slots ran in pairs on 300 virtual machines of 6 cores. The others were 3 stores, 8 for 16 schedulers, 47 SeaweedFS servers and the client. Traffic passed through tunnels on their own cores,
whose speeds differ by up to 2 times, and the hosts withheld 7% of the workers' CPU time. A short job had warmed the hosts.

**It took 1.20 times its model, so the target of 1.05 is missed.** All 2,000,417 digests equal those of a sequential evaluation, and the ledger has no other violation.

| | Seconds | How it is counted | The earlier night |
| --- | --- | --- | --- |
| **The night** | **516.5** | 19.8 s of submission and 496.7 s of makespan | 601.9 |
| The model | 429.0 | The median of five seeds, 423.4 to 431.9 s. The night is 87 s longer. | 529.2; 73 s longer |
| **The limit** | **343.7** | 37.3 s until a correct reference can exist, 300.4 s of drawn durations on each of 9,600 slots, and 6 s for a verdict. The night is 1.50 times that. | 442.8 |

The two nights differ in seed, size and machines, so they do not isolate any change.
No partition moved, no node was reported down, no commit was refused, no event loop was blocked for a second, and nothing was recomputed. The earlier night had six moves, and a store that was catching up for 230 s.
A store's main process used 0.59 of a core on average, and 0.9 to 1.1 for the 80 s in which most samples were released. A scheduler used 0.82 at the full rate.
The reference's rollback, of 81,369 attempts, was contained in 974 ms. Exporting the ledger took 169 s.

## Phases and requests

| Kept executions, s | First start | Half of the workers done | 90% | The last |
| --- | --- | --- | --- | --- |
| References | 59.2 | 67.3 | 70.8 | 71.7 |
| Alignment | 66.4 | 274.3 | 288.3 | 303.9 |
| Refinement and QC | 74.1 | 377.2 | 392.0 | 411.7 |
| Calling | 82.2 | 364.6 | 381.1 | 429.0 |
| Joins | 261.5 | 366.4 | 390.2 | 435.5 |
| Reports | 265.8 | 434.6 | 454.1 | 497.3 |
| All | 59.2 | 434.6 | 454.1 | 497.3 |

The long tail, from 90% of the workers to the last commit, is 62 s.

|  | Mean | Median | 99th percentile | Maximum |
| --- | --- | --- | --- | --- |
| Fetching, ms | 234.0 | 23.0 | 4681.0 | 64373.0 |
| Staging, ms | 48.6 | 12.0 | 538.0 | 68956.0 |
| Slot time beyond the drawn duration, ms | 20.5 | 11.0 | 153.0 | 4104.0 |
| Of that, in the command, ms | 12.9 | 9.0 | 64.0 | 4104.0 |
| Hashing and holding the output, ms | 66.8 | 28.0 | 604.0 | 13214.0 |
| A sample's release, s | 433.4 | 433.9 | 460.9 | 516.5 |

## Up to the 90%

| Every slot, until 454.1 s | Seconds | Share | Percent, through the whole night |
| --- | --- | --- | --- |
| Commands that were kept: drawn duration | 300.4 | 66.1% | 0 0 31 73 85 92 95 95 95 96 96 95 73 3 0 0 |
| The same, beyond it | 8.6 | 1.9% | 0 0 1 5 3 3 2 3 2 2 2 2 1 0 0 0 |
| Commands that were rolled back or lost | 12.6 | 2.8% | 0 23 0 1 1 1 1 1 1 2 2 3 2 0 0 0 |
| Idle: staging | 7.7 | 1.7% | 0 2 2 8 7 3 1 1 1 0 0 0 0 0 0 0 |
| Idle: fetching a reference | 3.8 | 0.8% | 0 5 5 1 0 0 0 0 0 0 0 0 0 0 0 0 |
| Idle: fetching reads | 34.8 | 7.7% | 0 47 51 9 0 0 0 0 0 0 0 0 0 0 0 0 |
| Idle: fetching intermediates | 3.9 | 0.9% | 0 0 0 2 3 1 1 0 0 0 0 0 4 0 0 0 |
| Idle: hashing an output | 0.1 | 0.0% | 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 |
| Idle: no task is ready | 73.8 | 16.2% | 98 15 2 0 0 0 0 0 0 0 0 0 11 96 100 100 |
| Idle: tasks are ready at a scheduler | 8.5 | 1.9% | 2 9 7 0 0 0 0 0 0 0 0 0 8 0 0 0 |

| Until 454 s: mean; busiest machine's worst 5 s | CPU % | Stolen % | Sent MB/s | Received MB/s | Written MB/s | Disk busy % | I/O wait % | Disk GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bucket: 47 of 4 cores | 21; 77 | 8; 68 | 133; 761 | 75; 445 | 8; 67 | 1; 67 | 0; 17 | 43; 46 |
| client: 1 of 8 cores | 3; 91 | 1; 11 | 0; 32 | 0; 2 | 1; 131 | 0; 9 | 0; 1 | 32; 32 |
| scheduler: 8 of 4 cores | 47; 66 | 6; 48 | 2; 5 | 2; 3 | 1; 79 | 0; 4 | 0; 1 | 32; 32 |
| store: 3 of 6 cores | 23; 57 | 3; 53 | 2; 19 | 56; 280 | 71; 322 | 7; 85 | 1; 30 | 39; 53 |
| worker: 300 of 6 cores | 42; 93 | 7; 86 | 35; 375 | 43; 257 | 94; 692 | 11; 397 | 2; 98 | 41; 50 |

## Why the last ones were last

They waited for verdicts and repetitions. The slots ran out of work at about 410 s. After 454 s only 197 executions ended, 58% of them repeats, in 36 samples.
Of the three samples that were released last, two had reports that failed one and two audits. The third is a large one, whose report could start only at 488 s and waited 24 s for its verdict.
No slow machine is involved: a command overran by 11.3 ms on the last tenth of the workers, and by 11.6 ms on the median one.

## What stands in the way

The parts are read from the tables above. The target allows 21 s in all, and the first part alone exceeds that.

| Cost | Measurement | What to try |
| --- | --- | --- |
| 24 s before the first command | The submission takes 19.8 s, and took 21.3. The same graph without commands and sources takes 5 to 8 s on such a client. The client used 3.1 of its 8 cores in the first 28 s. | Time its phases on these machines, which this run did not. Start the references during the submission. |
| About 20 s of every slot wait for reads | Of the 34.8 s in the table, 15 fall before the rollback and cost nothing. From 65 to 97 s half of the slots wait, while the bucket's machines send up to 761 MB/s each. | [Later steps](slow-sources.md) can fill only the slots for which samples have arrived. Keep the reads that were fetched before the rollback near their tasks, and fetch during the 7 s without a ready task. |
| 9 s beyond the drawn durations | 13 ms in the command and 8 ms around it | [command-cost.md](command-cost.md) |
| 12 s wait for staging and intermediates | Most fall between 97 and 194 s, when two workers write up to 690 MB/s to one disk. Workers received 4.5 TB. | Locality |
| The rest, about 20 s | A few seconds after the rollback in which tasks are ready at a scheduler, and a tail of 106 s after the slots run out of work | Not traced. One run cannot separate the tail from the draw of failed audits. |

Compression shortens neither the submission nor a command's overhead, so those two would be under 1% of a real night.

Our wrong guesses:

- We estimated 11 s for the submission, from CPU seconds on a busy machine. It gained 1.5 s.
- A simulation of the slow source predicted 1.05 to 1.06 times the model. It had no disks and no reference's rollback, and assumed that submission.
