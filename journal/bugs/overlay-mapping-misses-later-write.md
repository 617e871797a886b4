# A mapping of a shared input missed a later write

A documented difference, which [a model-run check](sandbox-differs-from-plain-bash.md) counted as a wrong result. A program maps an input of 4 MiB or more, that file is then written, and the mapping keeps the old bytes in both executions.

**Cause.** The first write copies the file into the overlay's upper layer. A mapping, and any later one made from an older descriptor, stays with the lower file.

**Fix.** It was thought that only a copy of every input could prevent this. But the tracer sees each open for writing. If one names a staged file that is still in a lower layer, and a process has that file
mapped, the command is killed and starts again in a new directory, with that file copied first. A confined command has no other effect, so the result is that of a single run.
After a second conflict every staged file is copied, since a loop over 1,000 files would otherwise start 1,000 times. Replacing the mapping inside the process was rejected: it needs injected system calls, and would lose private changes.

**Still open.** `mv`, `ln` or `chmod` of a mapped file also copies it, and a write after that is missed. So is a write before the mapping, but after the opening of its descriptor.
Starting again in each of those cases would repeat ordinary commands, such as one under `flock`, that need no repetition. Hosts without tracing notice nothing.

**Cost.** Such a command runs up to three times, each with its whole `timeout_s`. Commands with an image now stop at each open for writing. Neither was measured.

**Tests.** In `tests/unit/executor/test_staging.py`: `test_earlier_mapping_of_a_large_input_shows_a_write`, whose case with `chmod` is expected to fail, and `test_mappings_of_shared_files_show_the_writes_of_another_process`.
