# Stores without inodes never served again

A model-run check of the stores and the operator's tools found this. After a restart, etcd exited with ENOSPC each time, so
`delete` could not help.

**Cause.** Only a lack of bytes moved etcd to memory.

**Fix.** A lack of inodes does too. The reserve for blobs still counts no inodes. The cost was not measured.

**Test.** In `tests/unit/store/test_etcd_directories.py`.
