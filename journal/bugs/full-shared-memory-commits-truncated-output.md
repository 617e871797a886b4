# A command that ignores a full `/dev/shm` yields a truncated output

**Open. No fix has been tried.**

[The fix for full disks](disk-full-commits-truncated-output.md) left this case out. A command without `memory_mb` fills `/dev/shm`, ignores the failed write and exits with 0. The worker accepts its output.
Workers with equally much memory would truncate at the same size, so an audit need not notice.

**Cause.** The sandbox's tmpfs has the kernel's default size, half of the host's memory. `DiskMonitor` watches only the worker's disk.

**Test.** `test_command_that_hides_full_shared_memory_yields_no_truncated_output` in `tests/unit/executor/test_full_disk.py` is expected to fail.
It shrinks the tmpfs to 1 MiB by patching the launcher. The bug has not been shown at the real size.
