# A glob beside a Python script selected two versions

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of [tracing](tools-job-mixes-two-versions.md) ran a Python script from `/usr/local/bin`, and then the last match of
`caller_v*` there. One job committed both versions. Three tests of the directory in bash had the same effect without Python.

Once the importer seemed to have listed a directory, its listing was not pinned for any process. The claims that replaced it left out files
without a dot, to keep `/usr/bin` small. The guess that a miss of the importer's pattern is always safe had overlooked a false match.

A listing by a process that has no Python mapped is now always pinned. Claims cover every name, so Python's own glob is covered too. Pinning each
listing that is not the importer's was rejected: `importlib.metadata` lists the script's directory, so any unrelated program would exclude a host.
A result of a script in `/usr/bin` now carries that directory's names; the cost was not measured.

Test: `test_glob_pins_a_directory_that_also_is_or_seems_a_search_directory` in `tests/unit/executor/test_tracing.py`.
