# Some library names and links were not pinned

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run reading of the tracer suspected both, and tests confirmed them. The location of a library such as `libaio.so.1t64` was not pinned, because a
version had to consist of digits. A file that a command opened through a link in `/dev/shm` was missed, because links were not followed below `/dev`. A version
may now contain letters, and `/dev/shm` is resolved like any directory. The cost was not measured.

`/var/lib/texmf` was suspected too, and is [still not pinned](pins-generated-files-mix-versions.md).

Tests: `test_library_name_with_letters_in_its_version_is_reported` and `test_used_file_is_reported` in `tests/unit/executor/test_tracing.py`.
