# A task's `String` output staged a stale file of the client

A model-run check of the clients suspected this. A task had the output `String name = "r.txt"`, which the next call took as a `File`. That call read `r.txt` of the client's directory, and the run succeeded. miniwdl refuses it.

**Cause.** Every string literal outside commands permitted the client's file of that name.

**Fix.** A relative path in a task's output section permits nothing, so the run fails and names the path. From WDL 1.2 on, the source file's directory stays permitted as a whole.

**Cost.** A workflow that relied on it needs `--allow-path`.

**Test.** `test_name_in_an_output_section_does_not_permit_the_clients_file` in `tests/wdl/test_task_outputs.py`.
