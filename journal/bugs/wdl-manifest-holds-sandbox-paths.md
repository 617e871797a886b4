# A manifest among the outputs held sandbox paths

A model-run check of WDL found this. An output such as `write_lines(files)` listed paths under `/forerun/work`, which exist on no
host.

**Cause.** Only `File` values were translated, not the text that they had been written into.

**Fix.** A `write_` function in an output section writes paths that are valid outside its call. At the end, strings and written
files among the workflow's outputs get the paths in `calls/`, and the files that they name are published. Recording the values at
the time of writing does not work, because miniwdl has coerced them to strings by then. A file that the command itself wrote is
audited, and stays as it is; under miniwdl it holds the container's paths too.

**Cost.** The listed files are published. Not measured.

**Test.** `test_manifest_lists_paths_of_the_client` in `tests/wdl/test_task_outputs.py`.
