# Many links to one mounted directory kept a job from starting

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of [the fix for links between mounts](pins-nested-mounts-mix-versions.md), which caused it.

**How it showed.** 1,000 tasks each mounted their own link to one directory. Nothing was committed after 185 s; before that fix, the job took 82 s.

**Cause.** Each pair of those mounts was nested both ways, so each count of votes decided one ballot and visited every pair.

**Fix.** One mount of each directory is the outer one of all others there and below. It is pinned first, and the rest in the next count. The job took 91 s on a loaded machine.
[Proxies of large files](pins-nested-mounts-mix-large-files.md) had the same mistake, by reading, and are now reported for one mount of each directory.

**Cost.** Hosts on which different sets of those links exist may choose different mounts, and then do not compare a large file between two links (`test_large_file_is_compared_between_hosts_with_different_sets_of_links`, expected to fail).

**Tests.** `test_many_links_to_one_directory_get_one_version_in_a_few_counts` in `tests/unit/partition/test_tool_table.py`, and `test_opened_file_is_reported_for_only_one_of_many_links_to_its_mount` in `tests/unit/executor/test_large_files.py`.
