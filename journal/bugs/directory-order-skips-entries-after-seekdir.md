# `directory-order` skipped entries after `seekdir`

A model-run check of the filters saw this once. A program read a directory to its end, deleted two entries and went back to a saved position. It then missed two others.

**Cause.** A position is an index into a sorted listing. The supervisor freed the listing at its end, and read the directory again when the position was used.

**Fix.** A finished listing stays until its thread finishes another with the same descriptor number, or exits. Keeping all of them was rejected on paper: `find` or a polling loop would fill the supervisor's memory.

**Cost.** One listing for each thread and descriptor number.

**Test.** `test_seekdir_after_the_end_of_a_listing_skips_nothing_although_entries_were_deleted` in `tests/unit/executor/test_filters.py`.
