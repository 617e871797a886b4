# A job mixed hosts that differed in an entry's type or a dangling link

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of the clients.

**How it showed.** Two of four hosts had another `/usr/local`. One step committed two results of each of `find -type f`, `readlink` of a dangling link, and `cat /proc/self/cwd/model`.

**Cause.** The pins covered less than the calls return. A listing's version had the names but not their types, which `find` takes from the listing. A dangling link counted as absent. A path in `/proc` or `/dev` was discarded, although it can lead back to the host's files.

**Fix.** A listing's version covers the types, and a dangling link's target is pinned. A path below a process's `cwd`, `root` or `fd/N` is resolved from that directory. One that the tracer may not enter is skipped: programs test `/proc/1/root`, and that must not make a trace incomplete. The first version [excluded harmless hosts](stale-link-on-path-excludes-hosts.md) and [missed changes during a task](link-or-type-change-during-task.md).

The same check saw `ls -t` differ. Times stay unpinned, as in mounts, because equal installations differ in them.

**Cost.** Hosts must agree in the types of a listed directory's entries. The time was not measured.

**Tests.** In `tests/unit/executor/test_tracing.py`: `test_listing_covers_the_types_of_its_entries`, `test_target_of_a_dangling_link_is_reported` and `test_used_file_is_reported`.
