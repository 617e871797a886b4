# Idle stores with many jobs

Every 2 s, repair decoded every job and segment list, and the collector decoded every tombstone and listed every group.

| Option for repair | Verdict |
| --- | --- |
| Skip a pass if the revision is unchanged | Helps only while idle. During a night, each pass would still block the event loop. |
| Look only at running jobs | Misses a job that is retried and ends between two passes, and segments that are sealed after the end. |
| A table of changed jobs in the records | A change of the stored format, and something would have to trim it. |
| Compare the encoded records with those of the last pass (chosen) | Unchanged values are the same objects, so nothing is decoded. |

The collector now runs only after a deletion, a new group or an expired upload. Three checks had used a fixed share of the time however
long they took: the look for deleted files, the hashing of blobs, and the check of the record file. They now slow down as the store grows.

`python -m benchmarks.store_idle`, one run each on a loaded machine, as a share of a core for the busiest store. The changes were not measured one by one.

| | Store | Its etcd |
| --- | --- | --- |
| 903259a, no jobs | 1.7% | 4.2% |
| 903259a, 10,000 jobs, after a restart | 32.2% | 4.2% |
| With all but the slower check of the record file | 4.1% | 3.9% |
| With all changes | 2.9% | 3.6% |
| The same before the restart, when no blobs are being hashed | 2.4% | 3.3% |

The first measurement showed 113% just after the jobs had ended, and I took that for a failure of the change. A profile showed a backlog: the
benchmark ends jobs faster than the stores check them and write their histories. It now waits for that.

What remains hardly depends on the jobs. The likely cause is the four quorum probes a second, each an entry in etcd's log.
