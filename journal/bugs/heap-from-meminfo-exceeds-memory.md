# A heap that was sized from `free` exceeded the task's memory

WARP's tasks give a JVM most of what `free` reports. `/proc/meminfo` was the host's, so garbage filled the heap beyond `memory_mb` at every retry. `sysinfo` did show the limit, but with an uptime of 0.

**Fix.** Every file from which programs size a machine is [generated for the task](../supervision.md#one-machine-size), and `sysinfo` has the uptime.

**Tests.** `tests/unit/executor/test_machine_size.py`.
