# A full Java heap gets no memory retry if the JVM exits with 0

A model-run check of commands let a JVM thread exhaust its heap. The process exited with 0 and no output. The sample is [no longer omitted](omission-missing-output-after-full-heap.md),
but its retries get the same `memory_mb`, so the task fails.

**Cause.** `classify_failure` looks for the JVM's message only after a nonzero exit status, and not for a missing output.

**Fix.** It looks there after invalid outputs too. A command that exits with 0 and leaves valid outputs still succeeds, because a program may catch the error and print it.

**Test.** `test_missing_output_after_a_full_java_heap_is_out_of_memory` in `tests/unit/executor/test_processes.py`. A script prints the JVM's message.
