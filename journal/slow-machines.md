# Slow machines

With three links of 40 Mbit/s, two disks of 5 MiB/s and one lossy link among 60 machines, `lab` was slower than without those six,
and `status` called all of them healthy.

`run.py lab --samples 400 --seed 32` on one-core VMs with 4 schedulers and empty caches, in this order:

| Run | Time | Named |
| --- | --- | --- |
| Without the six, on freshly booted machines | 108.5 s | |
| With them; the disk is measured by the time of its writes | 102.7 s | The three links, and four healthy workers for a while |
| With them, at 49122b2 | 114.2 s | None |
| With them; the disk is measured by a flush, and a link needs four peers instead of two | 102.3 s | The links after 16 s, the disks after 32 and 48 s, and later one healthy worker |
| Without the six | 107.7 s | |

49122b2 also lacks grants and the new staging, so the gain of declining alone is not isolated. The slow links still ran about 440
executions each, against 700.

| Option | Verdict |
| --- | --- |
| Treat a slow worker like a quarantined one | Not built. A slow link is no loss to a long task with small files. |
| Decline an execution by the time that its bytes would add (chosen) | A false verdict costs little, because the added time is then small. |
| Time the writes of a download | Failed: the page cache absorbs them. |
| Count TCP retransmissions for the whole machine | Failed: the machine that lost 5% of its packets showed 0.05 to 0.13%, because the tunnel's own segments outnumber the worker's. |

On a first night nothing is known when the references are built. Their auditors therefore serve as sources before the verdict; a copy
with other bytes has another digest and is simply missing. Workers of one host measure nothing, since a flush would only delay their
common disk.

## Naming exactly the slow ones

Workers first reported, for each of their last eight peers, the median speed of five pieces. That named two or three workers in three of four
runs on healthy machines, because a piece's time includes its wait at a busy source. It also missed a disk whose flush never ended. One
run with the six slow machines logged every piece and each connection's `TCP_INFO`, and the candidates were compared on that log:

| Measure | Healthy workers | Links of 40 Mbit/s | 5% loss |
| --- | --- | --- | --- |
| Fastest piece received, MB/s (chosen) | 58 to 169 | 2.4 to 4.1 | 105 |
| Fastest connection: acknowledged bytes per busy second, MB/s (chosen) | 26 or more, median 64 | 1.8, or too few peers | Like the healthy |
| Highest `tcpi_delivery_rate`, MB/s | 102 to 573 | 4 to 11 | 195 |
| Retransmitted bytes, over all connections | 0.2 to 4.7% | 11 to 21% | 5.3% |
| Retransmitted segments less duplicates, lower quartile over the peers (chosen) | 0 | 21%, or too few peers | 4.2% |

A healthy worker retransmits much to a capped peer, so a sum blames it. The median over the peers was tried first, and named two of eight
healthy workers whose racks were joined by a congested link. A disk is compared with the median link: one that flushed at 339 MB/s had been
named beside others at 2,400 MB/s.

The next run named exactly the six and took 102.1 s. It used the median, and named the lossy link for sending at 14 MB/s. Three runs on healthy
machines named none, nor did 13 minutes on 67 larger ones.

## The rules in 0.5.0

### Slow workers

A worker that is more than four times worse than the median worker in one of these measures is **slow**, and `forerun status`
names it. The first three need transfers with four other hosts. Measurements of transfers expire after 10 minutes.

| `status` says | Measure |
| --- | --- |
| `receives` | The fastest piece of a large file |
| `sends` | The fastest connection, by TCP's counters |
| `loses` | The share of packets that it retransmits to each of three quarters of its peers, if that exceeds 1% |
| `writes` | The fastest flush of a large download. It is compared with the median link, if that is slower than the median disk. |
| `takes` | Its durations over those of the same attempts' other executions |

If another worker could run an execution, the scheduler declines a slow worker's grant for up to 60 s when

- the added time exceeds the wait for another slot, which counts as zero for an urgent execution; or
- moving the inputs and the output would add more than the execution's own duration.

A large input is fetched from its auditor too, and from a slow worker only if no other is known to hold it.

### Stragglers

| The execution | Is duplicated after |
| --- | --- |
| Has a partner that has ended | 4 times the partner's time, plus the time that work waits in a worker's queue |
| Recomputes a lost output | 4 times the longest execution of its step, plus that time |
| Runs on verified inputs, has no partner with a result, and is the primary or the only execution | 16 times the longest execution of its step, plus the 20 s for which a worker may be silent, or an hour if none has ended; only if a slot is idle |

If no duplicate gets a slot, as in a cluster of two workers, the execution is stopped and started again. That happens after
16 times the partner's time and its inputs' transfer, plus 20 s, or after the timeout of the last row if the partner has
failed. If both executions still run, and only such outliers hold the slots that a duplicate could get, the youngest primary
among them is restarted after 4 times that timeout, or after 16 hours if no execution of its step has ended. Each slow duplicate and each restart multiplies the next timeout by 4.

These timeouts cover every phase, so they also apply to a worker whose disk hangs, once it has
prepared or finished an execution for 5 s. An execution that waits for disk space is not restarted.

Each scheduler judges workers for quarantine by the verdicts that it sees,
without the results that it has adopted. `placement/health.py` describes the test.
