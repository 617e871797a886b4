# Retries returned to the broken workers

A model-run check of the fleet took a shared filesystem from one worker in each of two racks. 21 of 24 good tasks failed.

**Cause.** Once every domain had reported an error, placement blocked none, and only ranked the failed workers last among those
with a free slot. A broken worker fails at once, so it alone was free.

**Fix.** If every usable domain has failed the task, the candidates are the workers that have not, however busy they are. A failed
worker is used again only if none remains. Preemption uses the same candidates. The decision to fail a task also counts workers
instead of domains.

**Cost.** A retry can wait for a slot while a worker that has failed it is idle. That was not measured.

**Test.** `test_retries_wait_for_the_untried_workers_of_a_domain`.
