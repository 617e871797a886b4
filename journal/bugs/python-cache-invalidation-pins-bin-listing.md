# `importlib.invalidate_caches()` pinned every name beside a script

**Found by** a model-run check of [the fix that caused it](python-glob-in-script-directory-unpinned.md).

**How it showed.** A program in `/usr/local/bin` invalidated the caches and imported a module. Each host had another unrelated program there, and the task failed because the listings differed.

**Cause.** The importer lists the script's directory again, but stops where it finds the module. Only searches that listed every directory of the standard library were counted, so this listing was taken for a glob.

**Fix.** A listing also belongs to a search if the thread then uses only other entries of the search path until it lists the standard library again. A glob before an import does not qualify, because the import
tests the script's directory once more.

**Failed attempts.** The first version overlooked that `zipimport` tests the ancestors of a missing entry. The first test passed without the fix, because its script had never searched `lib-dynload`.

**Second fix.** If the first import after the invalidation ended before the standard library, the names were still pinned. Exempting that would also have exempted a glob whose match is then opened.
This rule was later replaced by [reading the call stack](python-glob-in-pool-mixes-versions.md).

**Cost.** After a repeated listing, two reads of `/proc` for each lookup until the search ends. Not measured.

**Tests.** In `tests/unit/executor/test_python_listings.py`: `test_cache_invalidation_does_not_pin_the_listing`, and `test_sibling_import_after_cache_invalidation_does_not_pin_the_listing`.
