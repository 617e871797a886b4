# Filtered archive members failed `gzip`, and `rsync` kept an outdated one

A model-run check of the filters found this. `gzip` of an extracted member exited with 2, and `rsync -a` kept the genotype 0/1 where a corrected archive had 1/1.

**Cause.** Every tar member was dated 0, which gzip's format reserves. And with one time for all archives, two files of one size are equal to rsync. zip's 1980 had that fault too.

| Time of a member | Outcome |
| --- | --- |
| 2000-01-01 | The first plan. It fixes gzip, but not rsync. |
| From the member's own content | Rejected on paper: an index would be older than its file half of the time. |
| From the task's id | Rejected on paper: one task can write both archives, and equal tasks would give different bytes. |
| Unchanged if it is older than the job | Rejected on paper: `touch -d yesterday` differs between executions. |
| From the CRC-32 of the archive's names and contents | Built first. A model-run check of the fix packed a BAM file and its index into two archives, and 5 of 10 indexes were then the older. |
| From that of all the task's archives, within a range for the task's level | **Built.** 64 levels have 2^22 times each, from 2000 to 2017. An archive that repeats another's file name gets its own time, for rsync. |

**Open.** Which of two archives is the newer is lost unless one's task descends from the other's, within 64 levels. They used to have equal times, and now have an arbitrary order, so `cp -u` may keep the older member. Two executions agree on no time that has this order.
`test_member_of_the_later_archive_stays_newer` is expected to fail.

**Cost.** A tar archive is read once more, and inflated once more if it is compressed: [figures](../filtered-descriptions.md#cost). A zip archive's directory has the CRCs.

**Test.** `test_extracted_members_suit_gzip_zip_and_rsync` and `test_archives_of_one_task_have_one_time` in `tests/unit/normalize/test_consumers.py`, and
`test_archive_is_newer_than_those_of_the_ancestors_of_its_task` in `tests/unit/executor/test_filters.py`.
