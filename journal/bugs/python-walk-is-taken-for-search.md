# A Python walk of /usr/local counted as a search for modules

**Found by** a model-run check of the pins.

**How it showed.** A script below `/usr/local` ran `os.walk` on it. Two of four hosts had another file beside the script, and one step committed both listings.

**Cause.** [A call stack that listed the standard library counted as a loop over `sys.path`](python-glob-in-pool-mixes-versions.md). The library was recognized by its name, which Debian's empty `/usr/local/lib/python3.11` has too.

**Fix.** The directory must hold the module `os`, as CPython requires. That alone would still exempt a walk through a real library, so the listing function must not have listed its parent either, as a walk or a glob does.

**Cost.** A loop over a `sys.path` that contains the library's parent pins every listing. A walk that starts at the standard library itself still counts as a search.

**Tests.** `test_walk_through_a_python_directory_pins_the_listing` in `tests/unit/executor/test_python_listings.py`.
