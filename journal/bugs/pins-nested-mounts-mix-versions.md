# Two steps used different versions of one directory through nested mounts

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run reading of the ballots, and then shown on a cluster.

**How it showed.** One task mounted a directory, and another its subdirectory. Two hosts had version 1 of the subdirectory. Three had version 2, and differed from each other beside it. The job committed both versions.

**Cause.** Each of the tasks' mounts had an independent ballot, and different hosts won them.

**Fix.** Only workers that match the pins of the enclosing and the enclosed mounts vote, [unless they lack the inner one](nested-mount-waits-forever.md). A ballot waits for the enclosing one, unless that is deadlocked. While one is open, workers are asked again for the others too, so that an upgrade in between shows.
One ballot for both was rejected on paper: the inner mount's tasks would wait for hosts that only the outer one needs.

**Links.** Nesting was at first decided by the paths' text, so `/links/current`, a link into `/software`, still had an independent ballot. With each of the tasks' mounts, a worker now reports the paths to which
its links rewrite it, and `partition/tools/nesting.py` derives the path of the inner mount below the outer one. Every worker is asked for that path, and a worker that differs in one mount votes on the other only with the pinned content there.

| Option, rejected on paper | Problem |
| --- | --- |
| Let only the holders of the outer pin vote | They may lack the link although they have its target, and then nothing binds the vote, or nobody has one. |
| Treat two mounts as nested everywhere if they are on one host | `current` may lead to `/opt/1` on most hosts and to `/opt/2` on the only hosts that have that. A mount of `/opt/2` would never be pinned. |

It costs one more query and one more scan of each directory that a link reaches inside another mount. Mounts that overlap only through a bind mount still have independent ballots.

**Cost.** One more round trip to the stores for each level of nesting. Not measured.

**Test.** `test_nested_mounts_of_two_steps_have_one_version` in `tests/faults/test_traced_tools.py`, and the tests with `pin_mounts` in `tests/unit/partition/test_tool_table.py`.

**Open.** `test_mounts_that_overlap_through_a_bind_mount_have_one_version` shows the case of a bind mount, and is expected to fail. No fix was tried.
One of 40 random layouts of links failed with a message that two domains must agree: two hosts had each version of a directory, and the tie was decided without regard to the mounts pinned later.
`test_tie_between_versions_of_a_mount_goes_to_the_hosts_that_have_every_mount` has a smaller layout and is expected to fail. It passes if the other two hosts answer first.
