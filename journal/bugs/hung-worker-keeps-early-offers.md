# A hung worker's early offers never expired

**Found by** the simulator's `leak` check, first with seed 7100129. A worker died without closing its connections, and every scheduler kept its offer of
an early execution. A later submission with that job id then started nothing early. No result was affected.

**Cause.** Only the worker timed the lease, and only its message or a closed connection removed the offer.

**Fix.** The worker repeats its offers at each renewal, and a scheduler keeps them for one lease.

**Failed attempt.** Dropping the offers of a worker that had timed out left the seed failing. The timeout counts liveness checks, and an idle
scheduler makes one every 2 s, so it still considered the worker responsive after 30 s.

**Cost.** During a compilation, each worker with an early execution sends each scheduler one more message a second. Not measured.

**Tests.** `test_offer_of_a_hung_worker_does_not_prevent_a_later_early_start`, and the seeds in `test_seed_that_once_failed_passes`.
