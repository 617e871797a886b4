# One store's eviction marker hid the loss of a blob by the others

Stores no longer evict retained outputs; see [cut-space.md](../cut-space.md). 2a12099 has the code described here.

**Found by** a model-run check of the stores.

**How it showed.** One store evicted a retained blob, and the other two lost their files. `backup` succeeded, and no store reported a lost blob.

**Cause.** Any store's marker excused a blob that no store supplied, and the repair copied that marker to the others. A store that had lost its
copy also took the marker while the only holder was down, and so never repaired the blob.

**Fix.** A logged blob was on a majority, so it is lost if a majority lacks both it and its marker. A store copies a marker only if no majority
can lack it. While that depends on an absent store, it repeats the blob's repair, and acknowledges commits meanwhile.

**Rejected by reading.** Omitting the job from the backup, as for a loss without any marker. If a full store never had the blob, one eviction and one
lost disk would then stop every backup of the job's results. The backup saves the job with the marker, and then reports the loss.

**Cost.** Each backup hashes an unchanged job with evicted outputs twice, and asks the stores for those outputs again. If two stores evict a blob and one
loses its disk before the third has copied the marker, the blob is reported as lost. Time was not measured.

**Tests.** `test_backup_reports_the_loss_of_a_blob_that_only_one_store_evicted`, `test_loss_after_a_minority_eviction_is_reported_by_stores_and_by_each_backup`,
`test_store_decides_on_an_evicted_blob_once_an_absent_store_returns`.

**The fix caused a bug.** In a model-run test, all three stores evicted an output, two lost their disks, and `recover` continued from the third. The empty
stores counted as a majority without the marker, so the output was reported as lost, and every backup exited with status 3.

Letting an empty store copy any marker was rejected by reading: it would hide the loss when the two lost disks had the only copies. Instead each store records, in a second
blob, that it has seen the marker on a majority. That doubles the markers' space, and a store asks the others every 2 s for the markers that it has not confirmed.
The false report remains if the majority of disks is lost within those 2 s, or if the surviving store has been full since.
The second case was reproduced on real stores, and `test_eviction_is_no_loss_after_the_disks_beside_a_full_store_are_lost` is an expected failure. The first has no test.
Test: `test_loss_of_the_other_stores_files_is_no_loss_of_a_blob_that_all_had_evicted`.
