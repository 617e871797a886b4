# A mount's version omitted what the worker may use but not read

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of commands.

**How it showed.** Workers ran as `nobody`, and a directory in a mount had mode 711. A file in it was updated, and one job committed both versions; `--reuse` took the old results. So it went with a program of mode 711.

**Cause.** The scan skipped a directory that it could not list, and gave every unreadable file one digest. A command needs neither permission.

**Fix.** The scan names such directories, the tracer records the paths in them, and each used file gets a pin of its own. So does an executed program that the worker cannot read; only its size and modification time can be compared.

| Option, rejected on paper | Problem |
| --- | --- |
| Refuse the mount | Docker creates `/opt/containerd` with mode 711, so no job could mount `/opt` there. |
| Mask the directory | A command that tolerates a missing file would give another result than plain bash. |

**Cost.** Hosts must agree in the modification time of such a program. A command with an image, or an unconfined or untraced one, still reads unpinned data in such a directory.

**Tests.** `test_used_file_in_a_mounted_directory_that_the_worker_cannot_list_is_reported` and the test after it in `tests/unit/executor/test_tracing.py`.
