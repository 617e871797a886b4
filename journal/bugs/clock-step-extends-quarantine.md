# A scheduler's wrong clock extended a quarantine

**Found by** a model-run check of the core. A scheduler whose clock was a day ahead quarantined a worker, and was restarted with the correct
clock. The quarantine of 300 s had not ended after 400 s.

**Cause.** The stored start time was in the future, and expiry waited for it.

**Fix.** A start time in the future becomes the present, in the stored record too. A correction only in memory would repeat the quarantine after
each restart of a scheduler during that day.

**Cost.** A scheduler whose clock is behind shortens the quarantine for schedulers that start later. The worker is then on probation.

A running job's history had [the same mistake](clock-step-stops-history.md).

**Test.** `test_quarantine_that_starts_in_the_future_keeps_its_duration`.
