# Assigning steps

## Problem

Two modules guessed which tasks do the same thing. Schedulers hashed ids without their digits, with the level and the resources, and
pooled sets of fewer than four. Clients removed the group from the id. Neither had a name that lasts between nights, and the first
merged unrelated tasks, which was harmless only while no result depended on it. Costs and omissions now do.

## The default

| Rule | Outcome |
| --- | --- |
| Replace every number | Rejected: in `mixed`, `refine0` takes eight times as long as `refine1` and twelve times its memory. |
| Add the level | Rejected on reading: an optional merge moves a sample's later tasks by one level, and a chain gets a step per task. |
| Remove the group, or else replace every number | Chosen. `nightly` has 55 steps, `mixed` 58 and `mesh` 1. Without its groups, `nightly` has 18. |

Names such as `align/SRR123` survive that rule, one per task, so names of single tasks that differ only in numbers are merged. A job of
one group is exempt: every name in it has one task, and an urgent sample must get the names of the night that seeds its costs.

`alice/call` and `bob/call`, without groups, cannot be told from `ref/index` and `database/index`. They merge only above 256 names.

## Cost

Parser processes derive the names, and send each chunk's distinct ones. The first version merged those in the main process, which is
fine for 55 names and not for two million. Each chunk now shortens its own, and the main process applies the union of their
wildcards, so a short last chunk keeps no stray steps.

CPU seconds to compile 2,000,000 tasks, as main process + parsers. These are single runs on a busy 32-core machine.

| Ids | Without steps | Merged centrally | Shortened in each chunk |
| --- | --- | --- | --- |
| `nightly` | 7.6 + 9.6 | 7.8 + 10.6 | 7.9 + 11.6 |
| `g12/t617`, all names distinct | 5.0 + 7.8 | 10.5 + 10.1 | 5.1 + 12.0 |
| UUIDs | 8.1 + 7.9 | 48.4 + 14.2 | 7.4 + 22.6 |

The column adds 12 kB to the 28 MB that `nightly` uploads, because it is periodic.

## Older jobs

Their steps are derived from the stored names on loading. Their ledger lines get no `step`: a follower resumes a ledger only if every
line is exported again byte for byte.

## The rules in 0.5.0

### Merging default steps

In a job with several groups, defaults that only one task has, and that differ only in numbers, become one name with `*` for each
number. Above 256 defaults, the largest such sets are merged too, and then the most varied words become `*`.
`forerun status JOB_ID --steps` shows the result.
