# Reuse committed the result of a large file's old content

A model-run check of the clients found this. A mounted file of 2.2 GB was replaced by a rename, with the same size and modification time. A new job saw the new content, and one with `--reuse` the old.

**Cause.** A tree has only the size and time of a large file. The submission took over the earlier job's pin without asking for the file's present digest.

**Fix.** The client asks for the digests of the large files that its selected results opened, and selects again if one differs. Workers that have hashed the file's present inode and ctime vote. If none has, one hashes it, and different files go to different workers. Asking only the two donors was rejected, because they would hash every sample's mounted BAM. So was comparing the ctime with the earlier job's time, which needs two clocks.

**Cost.** One more round trip and a scan of the mount on each worker. After all hosts were replaced, `submit --reuse` waits until those files are hashed once. That was not timed.

**Tests.** `test_large_file_that_is_replaced_with_its_size_and_time_is_compared_by_content` in `tests/cluster/test_reuse.py`.
