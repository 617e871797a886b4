# A restored job ignores the outputs that are uploaded after its creation

**Found by** a model-run check of the stores.

**Symptom.** A backup whose evictable outputs did not all fit was restored into a cluster with connected workers. One job's
outputs were uploaded, yet it recomputed them. An unconfined step with a date stamp got other digests, and the job failed with
"was lost and cannot be recomputed". `retry` then succeeded.

**Cause.** Two fixes combined. Since 57e2627, a restore that is short of space created a job with eviction markers, and uploaded
its evictable outputs in a second pass. Since 3cd9af3, a partition asks at its takeover which retained outputs are missing, and
stops relying on those. An upload does not change `eviction_token`, and later rounds ask only for outputs that count as published.

**Fix.** For a deferred job that the cluster lacks, the first pass only uploads the other blobs and the markers, and holds those
uploads until the restore ends. The second pass tries the evictable outputs and then creates the job.

**Cost.** Such a job starts only after the other jobs' uploads. The delay was not measured.

**Test.** `test_restore_uploads_unpinned_blobs_before_it_creates_a_deferred_job`.

**Still open.** A job that already runs ignores the outputs that a repeated restore uploads, until `retry`:
`test_running_job_uses_outputs_that_a_repeated_restore_uploads` is expected to fail. By the code, the same applies to a deferred job that
replaces an earlier state, which the first pass still does. A fix needs the stores to change the token on such an upload, and the
partition to ask for every logged retained output and to count those on a majority as published again.

**Failed attempt.** The first simulation of the open case passed. It removed the workers and checkpoints after the upload, whereas
a restored job has neither at its takeover.
