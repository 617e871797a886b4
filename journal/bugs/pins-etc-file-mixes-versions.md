# One job used two versions of a file in /etc

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of leads gave two of four hosts another `/etc/profile.d/caller.sh`, which the script sourced by its absolute path. The job
committed both versions. Paths were pinned only below `/usr`, although each command sees a copy of its host's `/etc`.

`/etc` is now traced like `/usr`, apart from the files that the sandbox generates or leaves out, such as `passwd`. The copy has other inodes than
the host, so a change is found by size, mtime and the host's ctime. `ld.so.cache` differs with every installed library, so only the entries that
were used are pinned. The first version searched that file for paths with a pattern, and lost their order, which decides the winner; `ldconfig -p` keeps it.

The entry on [tracing](tools-job-mixes-two-versions.md) has the design, the failed attempts and the cost.

Test: `test_configuration_file_is_reported` in `tests/unit/executor/test_tracing.py`.
It needs the tracer's interfaces. `test_sourced_configuration_file` in `tests/faults/test_unnamed_tools.py` does not, and fails at the parent of the fix, dc62d5b.
