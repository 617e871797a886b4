# Space for cuts, without eviction

## The problem

Up to 2a12099 a store could evict a retained output, because it could be recomputed. Telling such an eviction from a loss took a marker blob, then a confirmation
of the marker, then rules for copying both, in the repair, the backup and a two-pass restore. Eleven entries in `bugs/` patch that, and three known issues remained.

A cut cannot be recomputed by promise, so nothing may evict it. That leaves three questions: how jobs share a disk without waiting for each other,
what happens to copies that no entry ever lists, and how old data with evicted blobs opens.

## Sharing the disk

A job frees a cut only by committing more, which may first need more space. Two jobs that each fit alone can therefore fill the disk together and stop. No output's size is known
in advance, and nothing can be preempted.

| Option | Result |
| --- | --- |
| The banker's algorithm | It needs each job's peak, which nobody knows. |
| Fail the younger job | A failed job keeps its cuts for `retry`, so that frees nothing. |
| Only one job holds cuts at a time | Free of deadlock without any assumption, but every job with two partitions has cuts, so jobs would run one by one. |
| The oldest job may use everything, the others a share | Our first plan. A young job that is alone can take 60%; an older one that starts to need cuts then takes the other 40%, and both stop. |
| All cuts may take half, as before | Right for cuts that a job can postpone. A job whose crossing outputs need more would never end. |
| The job that holds the most may use everything, the others a quarter between them | Chosen, with the half for cuts that can be postponed. |

The rule needs no order of jobs and no state that survives a restart: the sizes come from the index. It assumes that some job fits three quarters of the space. If the largest
has waited 30 s for space that no rule withholds, it stops counting, and the next one takes its role. Otherwise a job that can never fit would hold the others to their quarter for ever.
Two jobs that each need over three quarters can still both end up waiting. They then say so, and continue when space is added or one is deleted. That is the price of running jobs side by side, and a known issue with the expected failure `nearly_all_space`.

No rule removes it without a higher price, which a second model's reading confirmed. A committed cut cannot be dropped, and no size is known beforehand. So whenever two jobs hold `x` bytes each,
both may turn out to need all but `x / 2` of the space. Three kinds of rule remain:

| Rule | Price |
| --- | --- |
| One job holds cuts at a time | A reference's cut lives all night, so no other job with several partitions would commit, even on empty disks. |
| No job may exceed three quarters, even alone | The same two jobs wait, and so does a lone one that finishes today. |
| Evict a cut, or fail a job and free its cuts | A committed output with a date is lost. |

A job that waits for space names the other running jobs, so that an operator can choose one to delete.

The first version let a job stop counting at its first refusal. When one job ended, its cuts took 2 s to be deleted; meanwhile both others were refused, each then ignored the other, and
they filled the disk together. The test below found that.

Stores decide separately, so three jobs could each win one store. A scheduler that gets no majority releases its reservations.

With the quarter raised to the whole, `test_jobs_whose_cuts_fit_only_one_at_a_time_all_finish` (three jobs of 24 MiB on 40 MiB) was still waiting after 120 s.

A task fails only if one of its outputs exceeds the whole file system of a majority. Anything smaller might fit after a deletion, and failing would throw away the night.

## Copies that no entry lists

| Option | Result |
| --- | --- |
| Delete those of a replaced owner, as before | The current owner can abandon a copy too, and revocations make that more common. This was a known hang. |
| The scheduler tells the stores | One more message that can be lost, on each path that abandons a copy. |
| An unlisted blob is a cache entry | Chosen. After any refusal for space, a store deletes those that no request has named for 15 s. |

The 15 s only save copying. Safety comes from the fence that freeing already had: the store renews its incarnation, so no earlier acknowledgement can commit, and holds later writes to that
directory until it has deleted. Extending this to results showed two windows on reading. An inline blob that is already present is not written again, so commits must wait
at the fence too, not only pulls. And the repair could see a blob as present, for an entry that the other stores committed meanwhile, just before its deletion; it now waits as well.
A [narrower fence](deletion-fence.md) has since replaced the renewal.

## Backups

A backup reads a job as of one revision, and starts again if a cut was freed before it was copied. With cuts in every job, that might never end while the job runs. From the second attempt on,
it asks the stores to keep the job's freed blobs, unless they need the space.

## Old data

The log says which retained blobs were evictable, so no marker is needed: such a blob is optional. A pin that came in a later entry does not count, because the eviction may have preceded it.
The cost is that a real loss of such a blob is no longer reported by the stores. Its job recomputes it, as after an eviction.
A restore no longer omits outputs to make a job fit. `tests/cluster/fixtures/evicted-stores.tar.xz` has stores and a backup in which 2a12099 evicted blobs.

At first a store repaired an optional blob only while a fifth of its disk was free, so that it would not fetch again what it had evicted. On a disk that was 85% full for other reasons, replacing each store
in turn then lost blobs that would have fitted, which the fixture's test showed. They are now repaired whenever they fit.

## The rules in 0.5.0

### Cuts

*Cuts* are committed intermediates whose consumers have not all committed. A failed or cancelled job keeps them, for `retry`.

| Cuts | Share of the space that is available or holds cuts of running jobs |
| --- | --- |
| Those that a job can postpone, by committing later | Only while all cuts stay within half |
| Those of the job that has the most | All of it |
| Those of all other running jobs | A quarter between them, unless the first job has itself waited 30 s for space |

So one job can always use three quarters of that space, finish and free it for the next. A job that waits for space says so in `status`.
