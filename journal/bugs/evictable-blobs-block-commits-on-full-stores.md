# Evictable blobs blocked commits on two full stores

Stores no longer evict retained outputs; see [cut-space.md](../cut-space.md). 2a12099 has the code described here.

**Found by** a model-run check of the stores. Two causes were reproduced on real stores with small disks. In both, a commit had not ended after 60 s.

| Cause | Fix |
| --- | --- |
| An eviction first writes its markers, which had to leave half of the reserve. If other files had taken more than that, nothing could be evicted. | The store then deletes first, and writes the markers into the freed space. |
| A restarted store acknowledged nothing until it had every referenced blob, even one that did not fit and that it would have been allowed to evict. | Such blobs are repaired last, and their lack of space does not delay the catch-up. The store keeps trying. |

Writing a marker for a blob that does not fit would have been simpler, but the store would not have copied the blob once it had space.

**Cost.** In the first case, a crash between the deletion and the markers makes the store repair those blobs, or report them as lost if no store has them or their markers. Time was not measured.

**Tests.** `test_stores_without_space_for_a_marker_evict_for_a_commit` and `test_restarted_stores_acknowledge_commits_although_evictable_blobs_do_not_fit`.
With a result of 1 MB, the commit in the first succeeded without the fix, probably because it fitted the stores' last measurement of their disks.
