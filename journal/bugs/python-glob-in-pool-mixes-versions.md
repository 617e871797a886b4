# A Python script's glob in a pool mixed two databases

**Found by** a model-run check of [the earlier fix](python-glob-in-script-directory-unpinned.md).

**How it showed.** In a thread or process pool, a script resolved, tested and globbed its own directory for the newest database. A newer one was installed between two steps, and the job committed both.

**Cause.** Those calls equal the importer's, and the first such listing of each thread was not pinned. But threads and forked children share the importer's cache, so it does not list the directory again in them.

**Failed attempts.** Five rules in turn guessed from the sequence of system calls. The last exempted one such listing for each `execve`, in directories that it derived from
the command line and the environment. A glob with the importer's calls before the first import still passed for that import, and any glob of `site-packages` for a search for packages.
An import of a sibling after `invalidate_caches()` passed for a glob. Equal calls have both meanings, so no such rule can be right.

| Option, rejected on paper | Problem |
| --- | --- |
| Record each listing without pinning it, and pin it once an audit between different listings fails | An upgrade of all hosts between two tasks causes no such audit. |
| Make the tracee call `_Py_DumpTraceback` | It needs a symbol table, a private function and a descriptor in the tracee. |

**Fix.** The tracer reads the Python call stack of the thread that lists (`launcher/python_stack.py`), and the guessing is deleted. That had been rejected unbuilt, because the layout differs between
Python's versions. The wrong guess was its size: five offsets in six layouts cover 2.7 and 3.6 to 3.14. Neither symbols nor the version are needed. The thread's state is the pointer in a register or on the
native stack whose target holds the thread's own id, and the right layout is the one that leads to objects whose types are named `code` and `str`.

A listing is a search if its innermost frame is in the importer, `site` or `importlib.metadata`. So is one whose call stack also lists the standard library [other than in a walk](python-walk-is-taken-for-search.md), which covers `pkgutil`, `pkg_resources`
and other loops over `sys.path` without naming them. Any other is pinned whole. Five searches and two globs were classified correctly on conda-forge's 2.7, 3.6, 3.8, 3.9, 3.10, 3.12, 3.13 and 3.14; the tests
use the system's interpreter. MultiQC, cutadapt and `pip --version` pin no listing of a search directory.

**Cost.** With an unknown layout, as of PyPy or a 32-bit or free-threaded build, every listing is pinned, so hosts must agree in the names on the search path. A directory that a script adds to `sys.path`, or that of a namespace package, is
now a search directory like the others. Each listing takes up to about 150 small reads of memory instead of several files in `/proc`; the time was not measured.

**Tests.** `tests/unit/executor/test_python_listings.py`, and `test_glob_of_site_packages_is_pinned` in `test_tracing.py`.
