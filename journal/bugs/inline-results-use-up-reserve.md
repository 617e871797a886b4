# Inline results use up the reserve that the entry which frees a cut needs

A model-run check of the promises suspected this from reading the code, and a test on real stores reproduced it. It is open. On full stores, a job with a cut of 8 KB wrote entries into the reserve until they were refused.
Another job's entry, which would have freed 16 MiB, was then refused too. Nothing is lost: the stores are `full`, and both jobs continue once space is added or a job is deleted.

**Cause.** Every entry of a job that has ever had a cut may use half of the reserve, in the order of arrival. An entry above 2 MiB is uploaded first, and cannot use the reserve at all.

No fix was built, because each rule that we found moves the wait to another job:

| Rule | Problem |
| --- | --- |
| Only entries that free a cut may use the reserve, or its last part | A cut is freed after all of its consumers have committed, and their entries, often in other partitions, free nothing. |
| Only entries that commit a consumer of a cut | With a reference as a cut, that is every entry. |
| Only the job that holds the most cuts | An idle open job with a large reference would keep all others from freeing theirs, which they can do today. |
| A job may write as many bytes as its cuts hold | It passes this test, but not with two large jobs, and it stops a job with a small cut that finishes in the reserve today. |

A real fix must know how many bytes of log precede the freeing of a cut, and reserve them with the cut.

The same check suspected that an entry above 2 MiB makes its scheduler abandon the partition in a loop. By the code it does not: `append_batch` repeats a refusal for space without a limit. That was not run.

**Test.** `tests/cluster/test_store_reserve.py`, an expected failure.
