# The memory limit missed shared memory

Found by a model-run check of suspected faults. Under `memory_mb=110`, one command held 400 MB in a memfd, and another 90 MB in `/dev/shm` and 90 MB in a shared mapping.
The supervisor counted mapped pages and `/dev/shm`, and took the larger of the two so as not to count a mapped file twice. A detached System V segment was missed too.

Files in `/dev/shm`, open memfds and System V segments now count with their allocated size, and `smaps` tells which mappings to leave out of the proportional size.
Still uncounted are pages of a shared anonymous mapping that only an exited process had touched: without privileges, no file of `/proc` shows them.

Each sample now reads the descriptors of every process. That cost was not measured.

Test: `test_each_kind_of_shared_memory_counts_once` in `tests/unit/executor/test_processes.py`.
