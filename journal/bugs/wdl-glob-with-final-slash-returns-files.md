# WDL's `glob("*/")` returned files

A model-run check of the clients noted this as a lead. Such a pattern matches only directories, and `glob` returns only files, so miniwdl gives an
empty array. forerun gave every file of the working directory.

**Cause.** The pattern was normalized like a path, which drops a final `/` or `/.`.

**Fix.** A `glob` with such a last segment is empty and keeps no file. The rule is not in `find_own_pattern`, which also predicts the names of
`Directory` outputs, where a final slash is valid.

**Cost.** None is expected; not measured.

**Test.** `test_glob_that_can_match_only_directories_is_empty` in `tests/wdl/test_paths.py`.
