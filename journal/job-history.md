# A job's history

"What happened last night?" could not be answered. The time series lived in the dashboard's memory, and lost nodes and
quarantines were only in the logs of up to 600 machines. The history must exist without a dashboard, survive a restart, stay
bounded, and cost the commit path nothing.

## Who records it

These options were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| A file that the dashboard writes | Needs a dashboard that ran all night, on the same machine. |
| Derive it from the commit logs | Reads every batch of 2M tasks, and gives only commit times: no unverified tasks, no faults. |
| Add it to each log entry's summary | Kilobytes with every commit of every partition. Nothing is appended during a stall, which is the interesting time. |
| One record for each scheduler | Grows with the schedulers. Nothing records that all of them were down. |
| Stores poll the schedulers | The documented firewall rules do not let a store reach a scheduler's port, so a correct deployment would record every scheduler as down. |
| Schedulers send their status to every store, and stores write one record for each job | Chosen. It uses existing connections, and the scheduler's state machine is unchanged. |

The functions that turn statuses into incidents and counts are pure, in `monitoring/`. A client applies the same functions to the
stored history and the present statuses, so a notice never waits for a write and cannot disagree with the later record.

## Which store writes

The etcd leader is the obvious writer, but an outage has no leader, and a leader that dies takes its observations with it. So every
store observes, keeps what the stored record does not cover, and writes with compare-and-set after a delay that grows with its index.

The first version had only that delay. Its tests found two faults:

- A store that was cut off for 2 s saw the other two as down, and wrote that before they wrote their view. A store cannot tell its
  own isolation from an outage, except by whether anyone else wrote meanwhile. It now waits until a majority would have written,
  and then discards its view. A restarted store waits longer still, because all that it knows is a gap.
- Dropping every second pending observation moved the start of an outage from second 23 to second 624. The thinning now keeps the
  observations at which the number of faults changes.

A trial on a real cluster found a third. Two stores were paused three times for 7 s, and no outage was recorded: on waking, the first
store wrote its overdue observations from before the pause, and the survivor took that as proof of its own isolation. A pause now
counts like a restart.

An operator found a fourth. With store-0 frozen, store-1 spends half of its time waiting for that store's status, and the check for a pause
came before that wait. Frozen there, store-1 woke up with 22 s old reports of the schedulers, took itself for a continuous observer, and wrote
over the survivor's outage: 1 of 5 trials lost it. The pause is now judged at the instant of the observation, in `monitoring/observer.py`.
The same trials showed the survivor as "down" for the second in which it was ready last, so a store's fault now counts only once it is seen twice.

A scheduler forgets a lost worker after an hour or a restart. An incident therefore ends only when the worker is seen again, which
is why a status lists the names of the responsive workers instead of their count.

## Lost workers between jobs

An incident belongs to a job, so on an idle cluster a restart of the schedulers erased a dead worker. A worker that died during the restart was never noticed.

| Option | Why not |
| --- | --- |
| Read the history of the last job too | Misses workers that die while no job runs. |
| A record in the stores for each lost worker | Turnover would write 600 records each time, and every one is pushed to all schedulers. |
| Each store remembers, in memory, the workers that schedulers have reported | Chosen. It costs one report a second also while idle. |

A worker that the same scheduler process stops listing has drained. One that a new process does not list after 5 s is lost. A restart of
every store at once still forgets, except for what a running job's history holds.

## Size and cost

The record is stored with the job's other records, not as a blob, so deletion and backup needed one line each.

| Case | Compressed size |
| --- | --- |
| 2M tasks, 87 points, measured | 1.6 kB |
| 600 workers lost 10 times, at the limit of 2,000 incidents, in a test | Under 10 kB |

A job that ends within a second usually writes none.

In a py-spy profile of the main job on 15 workers with 40 slots each, reporting the status and counting groups took 0.5% and 0.6% of two
schedulers' samples, and recording took 1.3% of a store's. Numbering 40,000 groups takes the compiler 80 ms of CPU.

Three alternating runs of `nightly --time-scale 0` on a machine with a load average above 60 could not resolve that. Schedulers used 30.8,
34.7 and 31.0 µs per task without all of this, and 30.1, 36.7 and 34.6 µs with it. The unchanged workers moved similarly: 39.9, 43.3 and
39.4 µs, then 38.4, 44.5 and 41.9 µs.

## Released samples

Counting them in a client would read every commit record. The compiler numbers the groups instead, and each partition subtracts
every log entry's tasks from a count for each group, in one NumPy call. The total goes into the entry's summary, so it is exact at
every revision, also for a job that has failed.

A group can span partitions. A bitmap of unfinished groups is unknown until a partition's first entry, so each partition lists the
shared groups that it has *finished*, with their number of partitions. A group is released when that many partitions list it.

## Failures and lookups without the logs

With 3,076 failures in 2M tasks, 1,288 batches held one, so an index of log entries would still read a large part of the log. An
entry with failures now has a second, small blob with only those.

Whether tasks are committed comes from a bitmap: from the partition's owner while the job runs, accepted only if it has at least the
sink's count, and from the last summary of a partition that has failed. Only a cancelled job, or a partition without an owner, still
needs its log. Names are searched in their packed form, without 2M Python strings.

## The rules in 0.5.0

### Monitoring

Schedulers report to the stores, which observe each running job once a second and write its history about every 5 s. So a
lost worker is remembered while the schedulers restart. Downsampling keeps the peaks of unverified tasks. Running tasks of
under 0.2 s are averaged over a second.

The time left is the longest of three times, plus the wait for the last verdicts and the expected
time to redo the last failed audits. A scheduler forecasts only its 256 largest partitions.

- All remaining executions, on the share of the slots that the job has had.
- The remaining tasks of one size of `memory_mb`, on the workers that fit them.
- The longest chain of remaining tasks.

The dashboard queries the cluster only while a tab is visible, and all tabs share the replies. It asks each node for its status
once a second, and once more for each running job that is shown.

### Notices and incidents

A notice shows a present fault. While a job runs, each fault of the nodes is also recorded as an incident of that job.
A notice names three nodes; `--all`, or "Show all" on the page, lists the others.

| `kind` | Meaning | Ends |
| --- | --- | --- |
| `outage` | No majority of stores is ready, or the cluster was stopped. | When a majority is ready |
| `input-mismatch` | The check of input digests stopped an attempt, which was redone. Search the schedulers' logs for `critical`. | 12 hours after the job |
| `store` | A store is unreachable or not ready. | When it is ready |
| `disk` | A store is full. It does not count towards an outage. | When it has space |
| `bucket` | Only a notice: the bucket has just failed, or has lost objects. | |
| `set-aside` | Only a notice: a store holds a set-aside copy. | |
| `slow` | Only a notice: a worker's link, disk or processor is much slower than the median worker's. | |
| `low-space` | Only a notice: less than 20% of a store's disk is available. | |
| `no-sandbox` | Only a notice: a worker cannot run commands. The text gives the remedy. | |
| `certificate` | Only a notice: a certificate in use expires within 60 days. | With its renewal |
| `scheduler` | A scheduler does not answer. | When it answers |
| `worker` | A worker is silent, or has disconnected without draining. | When it returns; otherwise once an hour has passed and the jobs that ran in that hour have ended |
| `quarantine` | A worker is quarantined for wrong outputs. | With the quarantine |
| `failures` | Only a notice: a job has failed tasks. The three jobs with the most failed and blocked tasks are named. | 12 hours after the job, or with its `retry` or `delete` |
| `retry` | Only an incident: the time between two runs of the job. | |

In JSON, `notices` of the cluster and `incidents` of a report have `kind`, `text`, `nodes`, `started_at`,
`ended_at` and `job_id`. Nodes that fail together and return together share one item.

### History

Each job has a timeline of up to 240 points, and up to 2,000 incidents, counting each node; the shortest absences of workers
are dropped first. The stores keep both, so they need no dashboard, survive restarts, are part of a backup, and are deleted
with the job.

A fault is recorded if it lasts about 1 s for a worker, 2 s for a store or 4 s for a scheduler. If every store stops, that takes 10 s,
the last seconds before it are lost, and the incident names no nodes.
