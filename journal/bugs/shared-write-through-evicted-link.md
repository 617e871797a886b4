# A mapping of a shared input missed a write through a hard link

Found by one failure of `test_earlier_mapping_of_a_large_input_shows_a_write[overlay-True]` on a loaded machine. A program maps a [shared input](overlay-mapping-misses-later-write.md),
links it and writes through the link. The mapping kept the old byte, and the execution had a result.

**Cause.** An unprivileged overlay cannot trace a copied file back to its origin. Once the link's dentry is evicted, the next lookup therefore creates a second inode, which has no inotify watch.
Reconfiguring the sandbox's overlay evicts its unused dentries, and reproduced the stale byte in each of four variants. What evicted the dentry in the first failure is unknown;
`/proc/vmstat` showed that the machine's caches had been dropped once. A mapping holds its own dentry, so a rename has no such gap.

**Fix.** A new link sends `IN_ATTRIB`. After that event, a file counts as written when the command ends, unless `IN_DELETE_SELF` has followed.
The deletion of a link through a second inode does not lower the watched inode's link count, so that event proves that no link had one.

Repeating after every `IN_ATTRIB` was rejected on paper: a deletion sends it too, and `gzip` of an input would then need space for a copy.
A first version also exempted a file with its staged size and mtime. It was dropped because a script can restore those.

**Cost.** On a disk without space for copies, a script that links a shared file or sets its mode or times, and does not delete it, is repeated after its end. The overlay had copied that file anyway.

**Tests.** `test_mapping_shows_a_write_through_a_link_with_an_evicted_dentry` and `test_script_that_moves_or_deletes_a_shared_file_starts_once` in `tests/unit/executor/test_staging.py`.
