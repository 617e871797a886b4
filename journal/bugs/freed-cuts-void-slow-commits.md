# Each deletion of cuts voids every commit in flight

Slow stores committed 2 to 4 times less. A model-run check of the system's limits found it. It is open, and no fix has been tried.

**Cause.** The fence before a deletion revokes all of the store's acknowledgements, not only those of what it deletes.

**Test.** `freed_cuts_void_slow_commits` in `tests/known_issues`, an expected failure.
