# A disk that was mounted late denied having its files

A model-run check of the stores found this, as a variant of `recover-ignores-disks-mounted-while-waiting.md`. After a power cut one
store had lost its disk, one had missed a job, and the third started before its disk was mounted. All became `ready`, the operator
replaced the third as documented, and the job's results were gone for good.

**Cause.** The earlier fix made the records follow the mount, but the blob index stayed open on the empty directory beneath it. The store
answered "missing" while it hashed the files, the others confirmed a loss, and they asked again only after 600 s.

**Fix.** Two rules. An index is complete only for the directory in which it was opened: each transaction compares the directory's device and
inode, and a change reopens and rescans it. And a store that has lost blobs asks the others for them in every repair pass.

**Rejected.** Exiting on a change of directory is simpler, but the manual promises that waiting stores find their disks, with no supervisor.

**Cost.** One `stat` for each transaction, and one request every 2 s while blobs are lost; not measured.

**Test.** `test_files_of_a_disk_that_is_mounted_late_are_never_reported_missing` in `tests/unit/store/test_blob_storage.py`.
