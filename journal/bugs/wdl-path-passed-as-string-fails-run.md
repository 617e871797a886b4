# A path that passed through a `String` failed the WDL run

A model-run check of WDL gave a call the paths of BAMs as strings. It printed one, and the call that got it as a `File` failed: "needs a file that no expression had named".

**Cause.** If a pending call references one that can return a path, the producers of that one's staged files are kept. A path in a string is not staged.

**Fix.** The producers of the files that its strings and written files name are kept too. A model-run test of that passed only a file's directory, so any text with a task's directory counts.

**Cost.** The stores hold those outputs until the job ends.

**Tests.** `test_printed_path_of_a_call_output_is_a_file_in_the_next_call` and the next one in `tests/wdl/test_paths.py`.
