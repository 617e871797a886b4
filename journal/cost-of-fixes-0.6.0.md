# What the fixes of 0.6.0 cost

Each run is `python benchmarks/run.py panel --seed 5201 --workers 6 --slots 16`, alternately with 9b454f4a, on an otherwise idle virtual machine with 32 cores. Its commands mostly
sleep. *Wait* is the time for which its CPUs waited for the host's. Every ledger was correct.

| Comparison | 9b454f4a | Wait | With the fixes | Wait |
| --- | --- | --- | --- | --- |
| With b4e83c65 | 160.5, 158.3, 158.9 s | 10 to 25 s | 166.3, 223.5, 166.9 s | 78 to 494 s |
| With faa9ce26, on another machine | 159.9, 157.6, 165.2 s | 30, 7, 12 s | 160.6, 158.5, 157.8 s | 30, 2, 1 s |

The first comparison suggested a loss of 5%, and we suspected the changes to dispatch and commits. The second has those changes too, and shows none: the ratio of its medians is 0.99.
So the host's other tenants are the likely cause. b4e83c65 itself was not run again.

| CPU seconds in the second comparison | 9b454f4a | faa9ce26 |
| --- | --- | --- |
| Schedulers | 173 to 176 | 161 to 180 |
| Workers | 292 to 308 | 274 to 310 |
| Stores | 124 to 126 | 114 to 128 |
| Commands | 1,548 to 1,700 | 1,449 to 1,646 |

`lab` took 90.6, 87.0 and 86.2 s at 9b454f4a, and 89.1, 86.7 and 87.3 s at b4e83c65.

## With every fix

A third comparison used 390fd680, on a third machine. `panel` took 158.1, 159.4 and 159.4 s at 9b454f4a, and 159.7, 159.1 and 165.2 s with the fixes. The last run waited 299 s for its host, and the others 9 to 43 s.
Before each, `python -m benchmarks.outputs --files 150 --bucket` measured what [reading back](hashed-objects.md) costs:

| MB/s, to or from a bucket | 9b454f4a | 390fd680 |
| --- | --- | --- |
| Export | 406, 971, 905 | 664, 705, 726 |
| Repeated export | 5,315 to 6,090 | 1,727 to 1,858 |
| Backup | 983 to 1,031 | 658 to 825 |
| Repeated backup | 4,919 to 5,166 | 1,271 to 1,647 |
| Restore | 586 to 589 | 451 to 487 |

An export takes 13 s of the client's CPU instead of 1 s, and stays above 600 MB/s. `panel` from a bucket to a bucket was not timed.

## With the fixes of the limits

`panel` was timed alternately again, with correct ledgers. The parentheses give the seconds that the CPUs waited for their host.

| | Before | With the fixes |
| --- | --- | --- |
| An otherwise idle machine; 9b454f4a and 89a6d6c6 | 173.5 (160), 157.7 (2), 159.4 (7) | 178.7 (143), 160.0 (50), 289.3 (1,159) |
| A slower one; 8c98e6bd, and 3e9c0072 or 6ff9da31 | 172.1, 170.8 | 186.2 and 192.3 while tests ran beside them; 167.4 alone |

The runs without contention show no loss above 3%, but there is only one on each machine, so this does not establish it. Tests ran beside a part of the second row's earlier version too.
On the first machine the stores used 74 to 79 CPU seconds instead of 111 to 122, and the schedulers 170 to 180 instead of 155 to 172, in the first two pairs.
