# Filtering was quadratic in checksum files, and ignored `cancel`

A model-run check of the filters found this. 400 files with one `.md5` each took 10 s of a worker's own CPU time, and the 3,072 of a flow cell did not end within 90 s.

**Cause.** For each list, a name was resolved by walking the parents of every changed file. That loop never checked for cancellation. Files of equal content were quadratic in a second
way: each list had an edge to every file with its digest.

**Fix.** The changed paths are indexed once by their suffixes. A digest is a node of the graph, between the lists and the files. Each read of a file checks for cancellation.
The worker now uses 5 s of CPU time for the whole job with 3,072 files and lists, against 4 s with one list. `timeout_s` still covers only the command, as it does not cover hashing either.

**Test.** `test_work_is_linear_in_the_number_of_checksum_files` in `tests/unit/normalize/test_checksums.py` counts calls.
