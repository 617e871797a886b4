# A printed path uploaded a file of the client

A model-run check of WDL found this. In WDL 1.2, `contains(files, name)` with a printed `../private/notes.txt` staged that file
for the command.

**Cause.** miniwdl resolves the operands of comparisons through a hook that localized the path without the guard.

**Fix.** The guard is in `TaskScope.localize_path`, the only place that adds an external file. An operand that names no existing
file is not localized; it used to make the whole job invalid.

**Cost.** Not measured.

**Test.** `test_invalid_path_is_an_error` and the case `comparison_with_a_missing_file` in `tests/wdl/test_task_outputs.py`.
