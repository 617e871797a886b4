# A worker's unreadable copy took the space of its replacement

**Found by** a model-run test of the stores, in 2 of 2 runs. It was a regression by [the fix for read errors](read-error-deletes-checkpoint.md).

**How it showed.** A 55 MB input on a 100 MB disk gave `EIO` permanently. Two intact copies existed, but the audit kept failing for lack of space.

**Cause.** The worker kept the unreadable copy, a hold prevented its eviction, and a fetch writes a whole temporary file first.

**Fix.** If the fetch does not fit, the worker first hashes a source's copy as it streams, without saving it. If that is intact, the worker hashes
its own copy once more, and deletes it if that still fails. The second hash keeps two workers from each deleting their copy on the evidence of the other's.

**Rejected.** Deleting whenever the fetch does not fit, or once a source lists the blob: the source's copy may be corrupt and the read error transient.

**Cost.** Such a blob is transferred twice. If its last source is lost between the two transfers, it must be recomputed. Time was not measured.
The first fix left out in-place files, which a unit test then showed. Their source on the shared filesystem is hashed in the same way.

**Tests.** `test_unreadable_copy_on_a_full_disk_yields_only_to_an_intact_one`, `test_unreadable_copy_on_a_full_disk_yields_to_an_intact_in_place_file` and `test_copy_that_is_readable_again_is_not_deleted_for_its_replacement`.
