# `contains` was false for a task's own file

A model-run check of the clients compared with miniwdl. In an output section with `Array[File] files = ["a.txt"]`, `contains(files, files[0])` was false. So was `contains_key` for a map of such files.

**Cause.** The searched path was made absolute, while the collection's paths stayed relative.

**Fix.** `contains`, `contains_key` and a map's lookup resolve the collection's paths too. Rejected on paper: resolving neither, after which `contains(glob("*"), "a.txt")` would become false.

**Cost.** A copy of the collection for each search among files. Not measured.

**Test.** `test_collection_contains_the_tasks_own_file` in `tests/wdl/test_task_outputs.py`.
