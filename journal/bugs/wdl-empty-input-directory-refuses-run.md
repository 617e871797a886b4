# One sample's empty input directory refused a whole WDL run

A model-run check of the clients found this. miniwdl ran the workflow.

**Cause.** A job file refuses an external directory without files.

**Fix.** The call's script creates such a directory and its subdirectories. Job files keep their check.

**Cost.** The ledger does not list that directory among the call's files.

**Test.** `test_input_directory_without_files_is_staged` in `tests/wdl/test_task_outputs.py`.
