# A WDL import by URL was refused

A model-run check of WDL found this. `miniwdl run` reads such a workflow, and `forerun wdl` exited 2.

**Cause.** `WDL.load` reads only files by default; miniwdl's command passes a reader of its own.

**Fix.** The same reader is passed. A remote document's directory permits no file of the client.

**Cost.** Not measured.

**Test.** `test_import_by_url` in `tests/wdl/test_command.py`.
