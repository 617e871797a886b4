# Nested and returned manifests kept sandbox paths

A model-run check of the WDL fixes found this. A manifest of manifests, and one that a task returned, named files under
`/forerun/work`.

**Cause.** The [first fix](wdl-manifest-holds-sandbox-paths.md) rewrote only the written files that an output held directly. A
returned one had become [a call's output](wdl-edited-input-is-published-unedited.md).

**Fix.** The rewriting follows each written file that a text names. A returned manifest is the original again, and its task's
paths of client files are translated at the export. Translating them earlier would break a next call that gets the list with the
same files.

**Cost.** Not measured.

**Test.** `test_nested_and_returned_manifests_list_paths_of_the_client` in `tests/wdl/test_task_outputs.py`.
