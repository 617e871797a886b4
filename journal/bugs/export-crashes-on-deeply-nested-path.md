# One deeply nested path crashed every export of its job

A model-run check of the limits found this, with an id and an output of 512 segments each.

**Cause.** `os.makedirs` recurses once for each segment, and so did `verify`'s listing.

**Fix.** Both iterate. No cost.

**Test.** `test_deeply_nested_path_is_exported_and_verified` in `tests/cluster/test_exports.py`.
