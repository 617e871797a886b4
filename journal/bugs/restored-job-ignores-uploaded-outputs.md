# A restored job ignores the outputs that are uploaded after its creation

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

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

## A job that already runs

It ignored the outputs that a repeated restore uploaded, until `retry`.

**Fix.** A partition keeps asking each store for the logged outputs that a round found on none, as part of its checkpoint requests.
Once a store lists one, consumers read it from the stores, and its recomputation ends. A new round counts its copies, and it is retained
again, because the listed blobs may be another job's.

| Rejected unbuilt | Why |
| --- | --- |
| Changing `eviction_token` at an upload | Every batch of a restore would start a round over all retained outputs, and repairs would need it too. |
| Publishing a missing output again without sources | That reserves space, and each refusal stops the retention of other outputs for 5 s. |
| Asking for every logged output that is not published | A blob that a store lists but cannot read would end its own recomputation for ever. |

**Cost.** While outputs are evicted, each store looks up about 4,096 digests a second for each partition. So an upload is noticed within a second
for each 4,096 evicted blobs. Time was not measured.

**Tests.** `test_running_job_uses_outputs_that_a_repeated_restore_uploads`, the test after it, and on real nodes
`test_running_job_reads_a_retained_output_that_a_restore_uploads`.

**Failed attempt.** The first simulation of this case passed. It removed the workers and checkpoints after the upload, whereas
a restored job has neither at its takeover.
