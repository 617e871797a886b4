# Two written files with equal content were one file

A model-run check of WDL found this. A command moved the results of two `write_lines` of equal arrays. The second `mv` failed
unnoticed, and the result was empty.

**Cause.** A written file was named by its digest alone.

**Fix.** The name also covers the call's id and the position of the function among the task's `write_` functions. A counter of
evaluations would differ between jobs, and a line number would change with most edits; either would defeat reuse.

**Cost.** Samples no longer share one written file. Not measured.

**Test.** The case `equal_writes` in `tests/wdl/test_task_outputs.py`.
