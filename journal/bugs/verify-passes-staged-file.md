# `verify` passed a file in `.forerun-staging`, and an added executable bit

**Found by.** A model-run check of the clients. A killed export leaves files there, which may be another sample's.

**Cause.** It skipped every directory of that name, and checked only for a missing bit.

**Fix.** It skips only the lock, the record and empty directories. An added bit is a difference, unless the filesystem shows a new file as executable too, as exFAT does.

**Cost.** One `stat` for each file.

**Test.** `tests/cluster/test_verify_directory.py`.
