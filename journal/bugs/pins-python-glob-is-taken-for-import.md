# A glob in Python was taken for an import

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of commands printed the newest name that `Path(directory).resolve().glob(...)` found, on hosts of which half had a newer file. One step committed
both names. The tracer recognized Python's importer by four calls in a row on a directory, which `resolve` and `glob` make too, and so did not pin the listing.

No sequence of calls can tell them apart: `exists`, `is_dir` and `glob` make exactly the importer's. So a directory must now also be one that Python searches: the
standard library, the script's own, or one on `PYTHONPATH`. Any other listing is pinned whole. The cost is that hosts must agree in all names of a directory that a
script adds to `sys.path` itself.

Test: `test_directory_that_python_tests_like_the_importer_is_pinned_by_a_glob` in `tests/unit/executor/test_tracing.py`.

This rule was later replaced by [reading the call stack](python-glob-in-pool-mixes-versions.md).
