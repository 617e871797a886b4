# A glob under `python3 -I` was not pinned

A model-run check of the pins of Python's listings found this. A job used two releases of a database that its script had found with a glob beside itself.

**Cause.** The first listing of a script's directory counted as the importer's. Under `-I`, `-P` or `PYTHONSAFEPATH`, the importer never lists it.

**Fix.** The tracer honors those settings, and `-E` for `PYTHONPATH`. **Cost.** Not measured.

**Test.** `test_glob_of_a_script_directory_outside_the_search_path_pins_the_listing`.

This rule was later replaced by [reading the call stack](python-glob-in-pool-mixes-versions.md).
