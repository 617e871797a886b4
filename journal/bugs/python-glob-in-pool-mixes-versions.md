# A Python script's glob in a pool mixed two databases

**Found by** a model-run check of [the earlier fix](python-glob-in-script-directory-unpinned.md).

**How it showed.** In a thread or process pool, a script resolved, tested and globbed its own directory for the newest database. A newer one was installed between two steps, and the job committed both.

**Cause.** Those calls equal the importer's, and the first such listing of each thread was not pinned. But threads and forked children share the importer's cache, so it does not list the directory again in them.

**Fix.** One such listing is exempt for each `execve`, which the kernel's `AT_RANDOM` bytes identify. Their address alone would not do on a host without address randomization.

**What remains.** No rule over system calls is complete. A glob with the importer's calls before the script's first import from a file is still taken for that import, and a glob of `site-packages`
for a search for packages. Reading the interpreter's stack would decide it. That was rejected unbuilt, because its layout differs between Python's versions.

**Cost.** Two more reads for each directory that the importer lists. Not measured.

**Tests.** In `tests/unit/executor/test_python_listings.py`: `test_only_a_glob_in_a_pool_pins_the_listing`, and `test_glob_before_the_first_import_pins_the_listing`, which is expected to fail.
