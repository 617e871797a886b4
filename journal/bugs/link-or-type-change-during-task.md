# A change of a link's target or an entry's type during a task went unnoticed

**Found by** a model-run check of the pins.

**How it showed.** The hosts retargeted a dangling link after a running task had called `readlink`, or replaced a file by a link after its `find -type f`. One step committed both outputs.

**Cause.** Versions are read after the execution. [They had gained targets and types](pins-miss-link-targets-and-entry-types.md), but the trace had not, so the old output was recorded with the new version.

**Fix.** The trace holds both, and a difference at the end repeats the execution. The directory must also have a new ctime, because the sandbox hides or replaces some entries. Nothing else was tried.

**Cost.** The tracer reads each listed directory once more. The time was not measured.

**Tests.** `test_change_of_a_link_target_or_an_entry_type_replaces_the_result` in `tests/unit/executor/test_tracing.py`.
