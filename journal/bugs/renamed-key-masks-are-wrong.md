# The masks of renamed keys hid data and missed a key

A model-run check of [the fix for renamed keys](confinement-replaced-key-directory-in-mount.md) found both.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A data directory that took the former name of a key directory was empty, and a wrong count was committed. | The set of masked paths only grew. | It is computed afresh from the descriptors. |
| After two renewals by rename with no command between them, the middle keys were readable. | Descriptors were opened only for a command. | The worker also opens them every 0.5 s. It loads keys every 3 s. |

The cost was not measured.

**Still open.** A worker does not know a key that was renamed before it started. No fix was built. Saved inode numbers could mask a data file that has reused one,
and a search for the key would have to read every mount.

**Tests.** In `tests/unit/executor/test_confinement.py`: `test_former_path_of_a_key_is_not_masked`, `test_key_that_is_installed_and_renamed_between_commands_stays_masked`,
and `test_key_that_is_renamed_before_the_worker_starts_is_masked`, which is expected to fail.
