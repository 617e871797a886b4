# A build in glibc-hwcaps replaced a pinned library

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of commands.

**How it showed.** During a job, a newer build of a library was installed in `/usr/local/lib/glibc-hwcaps/x86-64-v2`. One step committed 10 results of the old version and 22 of the new one.

**Cause.** The version of a library's name left out the cache's entries for processor models, so that hosts with different processors would agree. But the entries depend only on the installation.

**Fix.** The version has the first entry for each model.

**Cost.** Hosts must agree in those entries of a used library, even for a model that none has.

**Test.** `test_version_of_a_library_name_covers_its_builds_for_processor_models` in `tests/unit/executor/test_tracing.py`.
