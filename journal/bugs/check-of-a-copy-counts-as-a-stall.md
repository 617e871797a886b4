# A slow check of a copy counted as a stall

**Found by** a failure of `test_stored_file_reaches_most_workers_from_their_peers` in CI: "cannot copy the system tree on this worker: no response for 30 s".

**Cause.** A call on a tree fails after 30 s without progress, so that a hung filesystem cannot block a worker. The check of a copy's 14,000 directories reported none, and the
30 s therefore limited the whole check. A cold disk of under 500 reads a second would exceed that. In the test, ten workers of one process checked the same copy in ten threads,
whose system calls contended for the GIL: the test took 20 s where it passed.

**Wrong guess.** That the workers waited for another process's lock on a copy in progress. That wait does report progress.

**Fix.** Each loop over the cache's directories, listings or copies reports progress in every iteration. The test of the swarm lets its workers check the copy one after the other, before their
downloads start together, and takes 4 to 7 s. Its assertions are unchanged.

**Test.** `test_check_of_a_copy_reports_progress_for_each_directory`.
