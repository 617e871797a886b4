# A retained blob that no log listed blocked a result

Stores no longer evict retained outputs; see [cut-space.md](../cut-space.md). 2a12099 has the code described here.

**Found by** a model-run reading of the core, and reproduced on real stores.

**How it showed.** A store had a blob in a job's retained bucket that no log entry listed, as after a takeover between the pull and its entry.
A result that needed its space was still refused after 25 s. Without the blob, the result fitted.

**Cause.** Eviction and freeing selected blobs from the log. This one stayed until its job succeeded or was deleted.

**Fix.** A publication names its partition and epoch, which the store remembers. An unlisted blob is evictable unless the current owner of
a partition of a running job has published it. The store checks that behind the same fence as for a listed blob.

**Rejected by reading.** Evicting every unlisted blob: a partition counts an output as stored before the entry that lists it, and that entry
would then wait for the space that the result took. Evicting after a timeout: it would make a slow entry lose its blobs.

**Cost.** `PublishBlobs` has another field, and a store keeps each published digest of a retained output in memory until the job succeeds or is deleted.
A restarted store has forgotten the owners, so it may evict its copy of a blob that is about to be logged. The entry then pulls it again.
A blob that a current owner publishes and never logs stays until the next takeover, or until the job ends. Time was not measured.
`test_result_evicts_a_blob_that_its_current_owner_never_logs` is an expected failure: on real stores, a result still waits after 25 s. The test publishes the blob in a scheduler's place.

**Tests.** `test_result_evicts_a_retained_blob_that_was_never_logged`, `test_result_evicts_only_the_unlogged_blob_whose_owner_was_replaced`,
`test_submission_evicts_an_unlogged_blob_of_an_ended_job_but_no_marker`. The first version of the first test passed without the fix, because inline
blobs may use the reserve.
