# A mapping of a shared input missed a later write

[Shared inputs](../shared-inputs.md) have replaced the copies of all large files. 2a12099 has that code.

A documented difference, which [a model-run check](sandbox-differs-from-plain-bash.md) counted as a wrong result. A program maps an input of 4 MiB or more, that file is then written, and the mapping keeps the old bytes in both executions.

**Cause.** The first write copies the file into the overlay's upper layer. A mapping, and any later one made from an older descriptor, stays with the lower file.

**Fix.** Staged files are private copies or reflinks. Directories of many small files, which had the same fault under `reflink` too, are no longer layers.
Large files are shared only once their copies would take half of the free space, or after their task has filled the disk. An inotify watch on each shared file then shows
a write, also after a rename and without a tracer. That execution is discarded and repeated with copies.

| Attempt | Result |
| --- | --- |
| Start again if the tracer sees an open for writing of a file that a process has mapped (the first fix, now deleted) | It missed a write after `mv`, `ln` or `chmod`, one between `open` and `mmap`, and all on hosts without tracing. It also started a script up to three times on any disk. |
| Always copy | Rejected on paper: an input of over half the disk could not be staged, which `test_stored_files_that_fit_one_at_a_time` requires. |
| Copy at the `mmap` | Rejected on paper: the tracer would have to open and close a second descriptor in the process, and that drops its POSIX locks. |
| Compare the change times of open descriptors at the end | Rejected on paper: a join can have more shared files than a process has descriptors. |

The watch at first [missed a write through a new hard link](shared-write-through-evicted-link.md).

Adapting a test showed another bug. If a shared directory had one large blob under two names, a failed audit rehashed the cached file but kept the copy under the second name, damaged or not.
Such a tree is now rebuilt (`test_failed_audit_replaces_the_copies_in_a_tree`).

**Cost.** On ext4, an execution with an input of 100 MB took 141 to 320 ms instead of 35 to 76 ms, and one with a directory of 5,000 files 870 to 2,070 ms instead of 39 to 62 ms.
Without files it took 50 to 135 ms instead of 33 to 88 ms. These are three alternating runs of `benchmarks/launch.py` at load averages up to 100, so only large differences mean anything. No whole night was run.
Concurrent commands no longer share the page cache of a reference. The copies at first [failed jobs on small disks](staged-copies-fail-jobs-on-small-disks.md).

**Tests.** `test_earlier_mapping_of_a_large_input_shows_a_write` and `test_script_starts_once_whatever_it_does_to_its_files` in `tests/unit/executor/test_staging.py`,
and `test_mapping_of_a_small_file_in_a_large_directory_shows_a_write` in `test_shared_trees.py`.
