# A Python walk of /usr/local counted as a search for modules

**Found by** a model-run check of the pins.

**How it showed.** A script below `/usr/local` ran `os.walk` on it. Two of four hosts had another file beside the script, and one step committed both listings.

**Cause.** [A call stack that listed the standard library counted as a loop over `sys.path`](python-glob-in-pool-mixes-versions.md). The library was recognized by its name, which Debian's empty `/usr/local/lib/python3.11` has too.

**Fix.** The directory must hold the module `os`, as CPython requires. That alone would still exempt a walk through a real library, so the listing function must not have listed its parent either, as a walk or a glob does.

A walk or a glob that started at the library itself still counted as a search. A loop over `sys.path` differs from it in two ways: it also lists `lib-dynload`, and it lists none of the library's packages, such as `encodings`.
Both are now required. `pkgutil` does list each package, to find its `__init__`, so its listings of those are left out; the listing of a package is pinned in any case.

**Cost.** A loop over a `sys.path` that contains the library's parent, or lacks `lib-dynload`, pins every listing. So does a private copy of `pkgutil`'s loop.

**Tests.** `test_walk_through_a_python_directory_pins_the_listing` and the two tests after it in `tests/unit/executor/test_python_listings.py`.
