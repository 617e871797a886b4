# The HTML report

A lab wants one file per night that shows where the time went, and that opens without the cluster.

| Option for the timelines | Verdict |
| --- | --- |
| A bar per task, as in other engines | At 100 bytes each, 200 MB for a night. Not built. |
| Binned data, drawn by the dashboard's scripts | They expect a server, and mail and archive viewers run no scripts. |
| An SVG rectangle per bin | 144,000 elements for 600 workers. Not built. |
| A PNG of 240 by 1 pixels per row, in a table (chosen) | About 400 bytes a row. Names stay searchable text. |

Commit times were the only times in the log. For commands they are useless as a timeline, because a sample's 50 steps commit together. A command's record had an
unused field for its start, which workers now fill, at no cost in size. Synthetic tasks have no record, and a column for them would slow the synthetic night, so they show commits.
Audits and superseded attempts are not logged, and are therefore not drawn.

The table by step and the timelines share one reader, which replaced the earlier one of `status --steps`.

| Job, on a busy machine, one run each | Time | Client's memory | File |
| --- | --- | --- | --- |
| `panel` with 24 samples: 1,233 commands | 0.8 s | 65 MB | 36 kB |
| `nightly`: 2,000,417 synthetic tasks on 6 workers | 7.5 s | 530 MB | 30 kB |

Both were looked at in Chromium. A test reads the drawn pixels back there.
