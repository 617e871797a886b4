# A key in a live mount's cache, or at a skipped path, reached a result

A known issue, first found by a model-run check of keys. A key that was copied into `__pycache__` during a command was released in its output. So was one in a Vim swap file or a snapshot directory.

Using a tool writes its caches, so they had no watches and their changes disturbed no command. Skipped names were in no tree, yet a live directory showed them.

- Caches have watches, and a new one gets its watch at its event. A write causes a scan, which finds a key as it does elsewhere. Scans check skipped files too.
- A file that is written, opened by a reader, and then deleted or overwritten before a scan discards the execution, because nobody can tell what it held.
- Without watches, any change of such a file discards it. The worker then changes to its copy.
- Skipped directories appear empty.

| Option | Verdict |
| --- | --- |
| Every write to a cache discards the execution | Each `python` on the host would repeat long commands. |
| Search the outputs for keys | `tar` and `base64` hide them. |
| Always run on a copy | The first command would wait for up to 10 GiB, and a mount with over 4,000 large files could not be bound. |
| Subscribe to `IN_ACCESS` | An event for every read of every file. Opens minus `IN_CLOSE_WRITE` count the readers for nothing. |

The first version exempted only `.git/index`, and `git config` then discarded an execution. The exemption is now for a file that Git replaces through its `.lock` file.

A running command can still read a key that is copied into its mount, and one with `network` can send it. A key that comes and goes in a new cache directory before its watch exists, about 10 ms, is missed.

Cost: one more watch for each directory of a cache, and one more event for each `.pyc` that a command opens. That was not timed.

Tests: `test_key_that_is_copied_into_a_live_pycache_reaches_no_result` and `test_key_at_a_path_that_no_tree_has_is_absent_from_a_live_mount` in `tests/unit/executor/test_keys.py`.
