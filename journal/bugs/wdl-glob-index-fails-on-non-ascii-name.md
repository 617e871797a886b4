# `glob("?1.vcf")[0]` failed a call whose file had a non-ASCII letter

A model-run check of the clients found this.

**Cause.** The check and the publishing task set `LC_ALL=C` for the order of matches, which also makes `?` and `[...]` match one byte.

**Fix.** For such a pattern they set only the collation to `C`. Other patterns keep their scripts, and so their reuse. An image without the locale `C.UTF-8` still matches bytes, and fails the call.

**Cost.** Not measured.

**Test.** `test_wildcard_of_an_indexed_glob_matches_a_character` in `tests/wdl/test_task_outputs.py`.
