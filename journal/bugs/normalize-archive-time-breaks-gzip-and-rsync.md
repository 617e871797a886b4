# Filtered archive members failed `gzip`, and `rsync` kept an outdated one

A model-run check of the filters found this. `gzip` of an extracted member exited with 2, and `rsync -a` kept the genotype 0/1 where a corrected archive had 1/1.

**Cause.** Every tar member was dated 0, which gzip's format reserves. And with one time for all archives, two files of one size are equal to rsync. zip's 1980 had that fault too.

| Time of a member | Outcome |
| --- | --- |
| 2000-01-01 | The first plan. It fixes gzip, but not rsync. |
| From the member's own content | Rejected on paper: an index would be older than its file half of the time. |
| From the task's id | Rejected on paper: one task can write both archives, and equal tasks would give different bytes. |
| Unchanged if it is older than the job | Rejected on paper: `touch -d yesterday` differs between executions. |
| From the CRC-32 of all names and contents | **Built.** One of 2^28 times from 2000 to 2017, the same for all members. |

**Open.** Which of two archives is the newer is lost, as it was before, so `cp -u` may keep the older member. Two executions agree on no time that has this order.
`test_member_of_the_later_archive_stays_newer` is expected to fail.

**Cost.** A tar archive is read once more, and inflated once more if it is compressed: [figures](../filtered-descriptions.md#cost). A zip archive's directory has the CRCs.

**Test.** `test_extracted_members_suit_gzip_zip_and_rsync` in `tests/unit/normalize/test_consumers.py`.
