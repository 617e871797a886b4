# Two steps used two versions of a large file through nested mounts

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of commands.

**How it showed.** One step mounted `/opt/reference`, and a later one `/opt/reference/GRCh38`. In between, a genome of 3 GB was replaced by one of equal size. The job committed results of both.

**Cause.** A fingerprint has only the size of a large file, and the file's own pin is named after its mount. So [consistent fingerprints](pins-nested-mounts-mix-versions.md) did not make the contents equal.

**Fix.** An execution that opens a large file also reports it for each other task's mount that lies in its own: that mount's fingerprint, and the file's digest if it is large there too.
These *proxies* share the pins of their targets in the stores, but a worker that differs in one loses the outer mount's tasks. The inner task needs none, because a file that is small in the outer mount is small in the inner one.

| Option, rejected on paper | Problem |
| --- | --- |
| Key the pin by the file's path alone | It changes stored keys, and misses links and a file that is large only in the outer mount. |
| Report the inner mount under its own name | The outer task does not require it, so a void execution would be repeated on the same worker. |

**Cost.** Such an execution also waits for a check of the inner mount. Not measured.

**Tests.** `test_opened_file_is_also_reported_for_the_mounts_of_other_tasks` in `tests/unit/executor/test_large_files.py`, and `test_proxy_shares_the_pin_of_its_target` in `tests/unit/store/test_tool_pins.py`.
