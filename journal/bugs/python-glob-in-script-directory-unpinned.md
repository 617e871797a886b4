# A Python program's glob of its own directory mixed two databases

A model-run check installed a newer database beside a script that takes the newest, and the job committed both. The importer lists that directory too, so the glob
passed for a search for modules, whose claims hold only within a step and cover only opened files.

Pinning every listing but the importer's was rejected on paper: `importlib.metadata` lists the whole search path, so any unrelated program in `/usr/bin` would exclude a host.
But such a search also lists the standard library. A directory's names are now pinned if a thread lists it more often than that. The first version compared with the most
listed directory of the library, and missed a glob beside `pkgutil`. A glob of `site-packages` still counted as a search.
Each `getdents` costs a read of `/proc`, which was not measured.

Test: `test_directory_of_a_python_script_is_pinned_only_by_a_glob` in `tests/unit/executor/test_tracing.py`.

This rule was later replaced by [reading the call stack](python-glob-in-pool-mixes-versions.md).
