# Retries returned to the broken workers

A model-run check of the fleet took a shared filesystem from one worker in each of two racks. 21 of 24 good tasks failed.

**Cause.** Once every domain had reported an error, placement blocked none, and only ranked the failed workers last among those
with a free slot. A broken worker fails at once, so it alone was free.

**Fix.** If every usable domain has failed the task, the candidates are the workers that have not, however busy they are. A failed
worker is used again only if none remains. Preemption uses the same candidates. The decision to fail a task also counts workers
instead of domains.

**Failed attempt.** The first version waited for an untried worker after any failure. A model-run check of the fix showed that one
failed audit then held an urgent job behind a task of two hours, beside idle, healthy workers. The wait now begins only when it
prevents something: after half of the attempts of a kind, or a repeated error in one domain.

**Cost.** A retry can wait for a slot while a worker that has failed it is idle. That was not measured.

**Tests.** `test_retries_wait_for_the_untried_workers_of_a_domain` and `test_single_fault_does_not_wait_for_busy_workers`.

## One domain cannot confirm its own error

The preference for untried workers had a cost that we had missed. Only an error from a second domain uses a retry. With one domain of 49 workers and one or two of a single worker,
the small ones were soon tried, and a recomputation that fails everywhere then visited all 49, up to 16 s apart. The simulated job failed after 665 to 681 s.

**Fix.** A domain that had both of a task's latest failures comes after every other usable one, tried or not. The job now fails after 22 s, of which 20 s precede the recomputation.

| Option | Why not |
| --- | --- |
| Always choose the domain first, and untried workers only within it | With two large and two small domains, half of a task's 12 attempts would return to the small domains' tried workers. |
| No delay before an untried worker | It still runs the task once on each worker of the domain. |

Both were rejected on paper. **Test.** `test_recomputation_that_fails_everywhere_does_not_visit_every_worker_of_a_large_domain`.
