# A command that ignores a full `/dev/shm` yields a truncated output

[Supervision of processes](../supervision.md) has replaced parts of this; the code is at 2a12099.

[The fix for full disks](disk-full-commits-truncated-output.md) left this case out. A command without `memory_mb` fills `/dev/shm`, ignores the failed write and exits with 0. The worker accepts its output.
Workers with equally much memory would truncate at the same size, so an audit need not notice.

**Cause.** The sandbox's tmpfs has the kernel's default size, half of the host's memory. `DiskMonitor` watched only the worker's disk.

**Fix.** It measures the tmpfs at the same moments and with the same reserve. That also covers changes to an image under the method `copy`, which lie in the same tmpfs.
The tmpfs is private, so no other command is stopped. The error is an ordinary failure, since twice the `memory_mb` would not enlarge it.

A model-run check of the fix found that it left out unconfined commands, which use the host's `/dev/shm`, in Docker 64 MiB. That is now watched from the moment at which the tracer sees the command open a file there for writing.
Watching it always would fail every command on a host where another program keeps it full. Ignoring it if it is full at the start would let a retry commit beside the file that the first attempt left.
`test_full_shared_memory_of_the_host_fails_only_unconfined_commands_that_write_there` shows it. Without a tracer, or once it has detached from a process, nothing tells who writes there, so it is watched after all
(`test_untraced_unconfined_command_that_hides_full_shared_memory_yields_no_result`). Those are samples, which can miss a brief peak.

**Cost.** A command cannot use the last sixteenth, up to 1 GiB. Each check makes one more `statvfs` call; that was not measured.

**Test.** `test_command_that_hides_full_shared_memory_yields_no_truncated_output` in `tests/unit/executor/test_full_disk.py`.
It shrinks the tmpfs by patching the launcher: to 8 MiB, because the first version's 1 MiB is all reserve. The bug has not been shown at the real size.
