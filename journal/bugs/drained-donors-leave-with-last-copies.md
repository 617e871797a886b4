# Drained donors left with the last copies of a tree

**Found by** a model's reading of the scheduler, and reproduced with four real workers.

**How it showed.** Every host's mount was upgraded, and both donors were drained. They exited after 0.6 s, and the job failed for lack of its version.

**Cause.** The other workers had reported the tree as usable from their live directories, and had run no command on it since.

**Fix.** Only a copy replaces a copy. The same drain took 5.9 s with a file of 300 MB, and the job succeeded. A drain of the last holder of the system's
copy now lasts as long as a successor's first copy, which was not measured.

**Test.** `test_draining_donor_waits_for_a_copy_although_other_hosts_were_equal`.
