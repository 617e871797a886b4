# The table of step costs

## The problem

Each decision that needed a duration had its own guess: a moving mean over all of a scheduler's executions, the longest one seen, the
oldest adopted attempt, or a constant fitted to 9 ms tasks. None could tell a 500 s alignment from a 1 s filter, and a new owner knew
nothing. An audited output of 500 s was discarded after 10 s, and the time left was up to nine times too long.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is a duration? | The time from launch to result, or the worker's time in the slot | The worker's. A 9 ms task waits up to 400 ms in a queue. It adds 9 bytes to a result: 204 to 222 bytes of reports per task. The scheduler ignores a value that is negative, huge or NaN, and no result depends on one. |
| Summary | A moving mean, a quantile sketch, or fixed logarithmic buckets | Buckets, two per doubling, beside an exact sum. A step is one row of numbers, so merging is addition and a batch is one `numpy.add.at`. A quantile is up to 41% too long, which every user of one tolerates. |
| When are samples added? | For each result, or in batches | Results only extend three lists. The histograms are updated four times a second and before a log entry. |
| What do partitions exchange? | Increments, or each one's total | Totals, so a lost or repeated message changes nothing. A partition sends its own when a step's count has doubled, which is a logarithmic number of times. |
| Where is it stored? | In the partition's summary, or in its log | In the log, and only when it has been replaced. A summary is replicated through etcd with every entry and read by every `status`. |
| Who reads the seed? | The client at submission, or the scheduler while it loads the graph | The scheduler. A seed in the manifest would make two submissions of one file differ. |
| What is the seed? | The earlier job's own samples, or its whole table | The whole table, at an eighth of the weight. A rerun with `--reuse` executes almost nothing, and would otherwise erase what the night before it had learned. |

A fixed weight of a few samples for the seed was rejected by reasoning alone: when 600 executions of a step start together, the first to
end are the shortest, and they would outvote it at once.

## Group sizes

A group's size is the sum of its durations over the sum of its steps' means, shrunk toward 1 by one imaginary average sample. The sums
weigh long steps more, whose durations have less fixed overhead. Sizes are not logged, so a new owner learns them again from each
group's next tasks.

## Limits

A partition tracks its 512 most frequent steps. The others stay unknown, which the table's users treat as long.

## Stretching time

`tests/simulation/test_time_scale.py` runs two nights with four faults, at normal speed and 100 times slower. It allows 5%, because the two
runs launch in different orders: a stretched run took 96 to 104 times as long. Its first night, of many short tasks, loses too little in a
fault to show anything. The second, whose tasks outlast the fault, fails without pending attempts (863 s for 515 s). It also found that
preemption judged an attempt by a 42 s old duplicate, and so discarded its original after 343 s.

## The rules in 0.5.0

### Step costs

Each job has one table of costs by step: histograms of the time that an execution holds its slots
and of the time from an attempt's first result to its second, and the mean size of an output. The
order of launches, placement, checkpoints and the time left read it.
No result depends on it.

| Source | How it reaches a partition's owner |
| --- | --- |
| The partition's executions | Workers report each duration. An estimate is scaled by how long the same group's earlier tasks took. |
| The job's other partitions | Their owners send their samples whenever a step's count has doubled. |
| The partition's previous owner | The log has its samples. |
| The latest retained job with the same `name` that succeeded or failed | Its last log entry has its whole table, which counts for an eighth. |

A step without a sample is unknown, and is never presumed short. A partition tracks its 512 most frequent steps.
