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
| Count TCP retransmissions | Failed and removed: the machine that lost 5% of its packets showed 0.13%. It ran 714 executions, so it was not slow either. |

A transfer has two ends, so each worker reports speeds by peer, and a link counts as fast as its fastest transfer. On a first night
nothing is known when the references are built. Their auditors therefore serve as sources before the verdict; a copy with other
bytes has another digest and is simply missing. Workers of one host measure nothing, since a flush would only delay their common disk.
