# A directory above a key counted as changed

[One sandbox](../one-sandbox.md) has replaced the masks. 2a12099 has their code.

`test_renamed_key_in_a_system_directory_is_masked_after_a_restart` failed once beside other test runs, which created entries in a temporary directory above its stand-in for `/usr/local`.

**Cause.** The sandbox rebuilds each directory above a key, so the trace had another inode than the host. The worker then fell back on the ctimes of the whole path, which any new entry changes.
On a host with its key below `/usr/local`, an unrelated installation thus discarded running executions that had looked up such a directory. No result was wrong.

**Fix.** The supervisor notes the inode that each rebuilt directory covers, and reports that one. The comparison is then exact, as for any other directory.

**Cost.** In a sandbox with rebuilt directories, one `stat` for each traced directory after the command. Not measured.

**Test.** `test_directory_above_a_key_counts_as_changed_only_if_it_is_replaced` in `tests/unit/executor/test_confinement.py`.
