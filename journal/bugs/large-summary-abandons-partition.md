# An entry with a summary above 2 MiB could never commit

A model-run reading of the code suspected this, and a test on real stores confirmed the refusal. No job has shown it: a summary reaches that size with about a million skipped samples in one partition.

**Cause.** The command that appends an entry holds the job's record and the partition's summary, and a command may have 2 MiB. The stores refused it, so the scheduler would abandon the partition, claim it again and build the same entry.

**Fix.** Such a command is sent in fragments, as a large submission is.

**Cost.** None for other entries. The fragments of an interrupted append stay in the records until the partition's next large one.

**Test.** `test_entries_with_summaries_near_and_above_the_size_of_a_command` in `tests/cluster/test_store_groups.py`.
