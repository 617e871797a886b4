# find_library selected two versions of a library

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of [tracing](tools-job-mixes-two-versions.md) installed `libcaller.so.2` beside `libcaller.so.1` on two of four hosts. Python's
`ctypes.util.find_library` picks a name from `ldconfig -p`, so each pair of hosts loaded its own, no pins conflicted, and the job committed both.
`ld.so.cache` was never pinned as a whole, on the wrong assumption that only the loader reads it.

It is now pinned if `ldconfig` ran. Pinning only the entries with the loaded library's stem was rejected, because it misses a library that is not
found. The price is that such a task needs hosts with the same set of libraries.

Test: `test_cache_of_the_loader_is_pinned_if_the_command_prints_it` in `tests/unit/executor/test_tracing.py`.
