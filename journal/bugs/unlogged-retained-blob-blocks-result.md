# A retained blob that no log lists blocks a result (open)

**Found by** a model-run reading of the core, and reproduced on real stores.

**How it showed.** A store had a blob in a job's retained bucket that no log entry listed, as after a takeover between the pull and its entry.
A result that needed its space was still refused after 25 s. Without the blob, the result fitted.

**Cause.** Eviction and freeing select blobs from the log. This one stays until its job succeeds or is deleted.

**Not fixed.** Evicting every unlisted blob was rejected by reading, without a trial. A partition counts an output as stored before the entry
that lists and pins it, and may release the workers' copies meanwhile. A store cannot tell such a blob from an abandoned one.

**Test.** `test_result_evicts_a_retained_blob_that_was_never_logged` is an expected failure. Its first version passed, because inline blobs may
use the reserve.
