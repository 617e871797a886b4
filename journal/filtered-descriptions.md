# Filters overwrite values, and descriptions of the original bytes

## Problem

An audit cannot see a mistake that the filters bring to both executions. Deleting dates [shifted lines](bugs/normalize-shifts-lines.md), [broke tar's records](bugs/normalize-leaves-partial-tar-record.md)
and [moved offsets](bugs/normalize-unrecognized-description-is-stale.md) that the task had written down. Each released a wrong result.

## The rule

A filter overwrites a value with a constant of its format. A date of fixed length then moves nothing in the uncompressed content, and its BGZF blocks keep their boundaries.

A value of variable length cannot both keep its length and become equal in two executions.

| Option | Outcome |
| --- | --- |
| Always keep the length | Rejected on paper. Two values of `/tmp/$RANDOM` have one length in 56% of pairs, and GATK's date changes its length four times a day. `check` changes the time zone, so it would fail GATK. |
| Keep it if the task has any unknown output | Rejected on paper: Mutect2 always has one, and so has any command with a log. |
| Keep it if any number in another output is the offset of a line | Built first. Three existing tests failed, with `seq 99` and the like as the other output. |
| Keep it if a whole column is | One test still failed: a `.fai` file repeated the length 300,000, where a line happened to end. |
| The same, without constant columns | **Built**, for VCF and SAM. A single number can still match by chance, which costs a retry only if the lengths differ. |

This is a detection, but its mistakes cost an audit, where the one that it replaces failed the task. It misses offsets in a table that mixes several files, or in nested JSON.

## Verdicts that see the unfiltered outputs

Compression still moves bytes, and any change makes a checksum stale. [The first attempt](normalize.md#why-no-rule-covers-the-rest) showed that no rule within one execution covers those. The two
executions together know more: if their originals differ and their other outputs do not, those do not depend on the difference. `python -m experiments.descriptions.compare` judges
100 pairs of real executions for each task and gap, under `faketime`. It is a prototype of the verdict alone, without the scheduler.

- *Filter first* is the product.
- *Compare first* releases equal originals unchanged, and filters the others.
- *Require evidence* does so too, but changes a file's size only if the originals' sizes differ.

Consumers start on the primary's filtered output before any verdict, so releasing other bytes is a *rollback* of all of them.

| Task | Gap | Filter first | Compare first | Require evidence |
| --- | --- | --- | --- | --- |
| Ordinary: bcftools, tabix and `bcftools stats` | None | 100 pass | 100 rollbacks | 100 rollbacks |
| | 1 to 600 s | 100 pass | 100 pass | 55 pass, **45 fail** |
| Ordinary: a VCF with the day, and a count | 1 to 600 s | 100 pass | **99 rollbacks** | **99 rollbacks** |
| That VCF, and its offsets | 1 to 600 s | 100 pass, all true | 100 rollbacks | 100 rollbacks |
| That VCF, and 12 digits of its MD5 | 1 to 600 s | **100 stale** | 100 rollbacks | 100 rollbacks |
| bcftools, and the size in hexadecimal | None | **88 stale**, 12 true | 100 rollbacks | 100 rollbacks |
| | 1 to 600 s | **39 stale**, 56 fail, 5 true | **39 stale**, 56 fail, 5 true | 95 fail, 5 true |
| bcftools, and 12 digits of the MD5 | None | **100 stale** | 100 rollbacks | 100 rollbacks |
| | 1 to 600 s | 100 fail | 100 fail | 100 fail |

The wrong guess was that comparing first makes every description true. It does for checksums. But two compressed files with different dates have one size in about 45% of pairs, and a
description of that size then passes. Only *require evidence* released nothing stale, and it fails 45% of an ordinary task's audits.

Both also make a result depend on whether two executions fell into one second, so equal tasks would release different bytes, and a recomputation would rarely match. These were rejected on paper:

| Remedy | Why not |
| --- | --- |
| Start consumers on the unfiltered output | It rolls back every task whose date has seconds instead. |
| Remember for each step that its other outputs are independent | The commands and data of a step's tasks differ, so one's evidence proves nothing for another. |
| Pad the filtered block to the common size | The size is known only at the verdict, so 45% of the tasks are rolled back. A small block has no room for the padding. |

So the product still filters first, and the known issue stays for unrecognized checksums and for sizes and offsets of bytes that have moved.

## Versions

Jobs store a version for each filter, and a worker refuses another. Raising them would have failed every running job at the upgrade, and keeping the old filters would have kept their wrong results. So they stay at 1, and
`SANDBOX_VERSION` rises to 5. Each execution records that, the ledger shows it, and reuse compares it. The cost is that no earlier command's result is reused. A pipeline of FastQC, cutadapt, bwa, Picard, freebayes, bcftools
and MultiQC was started on the previous release and finished on this one, without a failed audit.

## Cost

`python -m benchmarks.normalize filters --size-mb 100` at 9b454f4a and after the change, alternately, six runs each, on a busy machine with a load of 60 to 85.

| Stored MB/s on one core | Before | After |
| --- | --- | --- |
| tar, which is [read once more](bugs/normalize-archive-time-breaks-gzip-and-rsync.md) | 462 to 561 | 287 to 378 |
| tar in gzip | 15 to 19 | 10 to 15 |
| VCF; in BGZF with its index | 412 to 769; 144 to 194 | 438 to 757; 111 to 182 |
| BAM with its index; CRAM | 356 to 452; 434 to 502 | 272 to 458; 467 to 614 |
| zip | 446 to 647 | 410 to 623 |

Only the loss for tar exceeds the noise. `benchmarks/short_commands.py forerun --cores 4 --workers 2 --slots 2 --executions 2000`, three runs each at a load above 100 and with other fixes
included, used 22 to 31 ms of CPU time for each execution before, and 22 to 29 ms after.
