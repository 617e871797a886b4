# Two steps used different versions of one directory through nested mounts

**Found by** a model-run reading of the ballots, and then shown on a cluster.

**How it showed.** One task mounted a directory, and another its subdirectory. Two hosts had version 1 of the subdirectory. Three had version 2, and differed from each other beside it. The job committed both versions.

**Cause.** Each of the tasks' mounts had an independent ballot, and different hosts won them.

**Fix.** Only workers that match the pins of the enclosing and the enclosed mounts vote, [unless they lack the inner one](nested-mount-waits-forever.md). A ballot waits for the enclosing one, unless that is deadlocked. While one is open, workers are asked again for the others too, so that an upgrade in between shows.
One ballot for both was rejected on paper: the inner mount's tasks would wait for hosts that only the outer one needs.

Nesting is decided by the paths' text. Two mounts that overlap only through a link on the hosts still have independent ballots.

**Cost.** One more round trip to the stores for each level of nesting. Not measured.

**Test.** `test_nested_mounts_of_two_steps_have_one_version` in `tests/faults/test_traced_tools.py`.
