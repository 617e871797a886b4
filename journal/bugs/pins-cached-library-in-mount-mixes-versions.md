# One job loaded two versions of a mounted library through ld.so.cache

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of commands.

**How it showed.** All hosts had `/opt/caller-1` and `/opt/caller-2`, and the job mounted `/opt`. `ld.so.conf` named the first on two hosts and the second on two others. The job committed results of both.

**Cause.** The cache's entry was pinned only for traced libraries, and paths in mounts are not traced.

**Fix.** The trace also names every opened library. Its entry is pinned if the host's cache gives that very path, or has changed in it during the command.
Pinning the entry of every opened name was rejected on paper: a conda environment's own `libz.so.1` would exclude the hosts whose unused system copy lies elsewhere or is missing.

**Cost.** One pattern match for each opened file. Not measured.

**Test.** `test_location_of_a_mounted_library_is_reported_if_the_cache_gives_it` in `tests/unit/executor/test_tracing.py`.
