# With `--reuse`, an edited source failed its task while only one worker was available

A test of an edit that keeps size and time failed once on a loaded machine, with "No two reads of the task's sources gave the same bytes". All reads had given the same bytes.

**Cause.** Changed content counts once two failure domains have read it. The second read only preferred another domain. While none was eligible, the first one repeated it, and 13 such reads failed the task.
The simulator shows that with stopped workers; in the test, the others were probably still checking the job's trees.

**Fix.** A domain that has read the same unexpected content twice is excluded, so the read waits for another domain, as an audit does.

**Cost.** None. A single worker can still correct its own misread.

**Test.** `test_edit_that_one_worker_has_found_waits_for_a_second_failure_domain` in `tests/simulation/test_sources.py`.
