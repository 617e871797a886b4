# One job used two versions of a library on a script's own library path

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of commands ran `export LD_LIBRARY_PATH=/usr/local/varcall/lib; varcall` on hosts with two versions of the library, and the
job committed both. The worker listed a program's libraries with `ld.so --list` under the `environment` of the job. The loader did not find this
one, printed nothing, and so none of the program's libraries was pinned.

The trace has every file that the loader tries and opens, under whatever path, also for `dlopen`. The call of `ld.so --list` is deleted. The first
version pinned a name's entry in `ld.so.cache` only if the library was found, which missed an optional library that other hosts have in the cache.

The entry on [tracing](tools-job-mixes-two-versions.md) has the design, the failed attempts and the cost.

Test: `test_interpreters_and_libraries_are_covered` in `tests/unit/executor/test_programs.py`.
It needs the tracer's interfaces. `test_library_on_a_path_that_the_script_sets` in `tests/faults/test_unnamed_tools.py` does not, and fails at the parent of the fix, dc62d5b.
