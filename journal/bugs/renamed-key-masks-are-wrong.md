# The masks of renamed keys hid data and missed a key

[One sandbox](../one-sandbox.md) has replaced the masks. 2a12099 has their code.

A model-run check of [the fix for renamed keys](confinement-replaced-key-directory-in-mount.md) found both.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A data directory that took the former name of a key directory was empty, and a wrong count was committed. | The set of masked paths only grew. | It is computed afresh from the descriptors. |
| After two renewals by rename with no command between them, the middle keys were readable. | Descriptors were opened only for a command. | The worker also opens them every 0.5 s. It loads keys every 3 s. |

The cost was not measured.

## Keys that were renamed or copied before the worker started

No descriptor leads to those. Saved inode numbers could mask a data file that has reused one. A search by content was first rejected because it would read every mount, but the fingerprint does that already.
The scan now notes the small files that contain `PRIVATE KEY`, and saves the list with its digests. A worker masks those that equal one of its key files, name the cluster's id, or lie beside a certificate of its CAs.
Masking every private key was rejected, because a job may mount its own, for example to decrypt its reads.

The first scan reads each file of up to 64 KiB a second time, from the page cache, and the first scan after the upgrade hashes each mount again. Neither was measured.
If the key lies below `/usr`, a starting worker searches its directory too. A copy elsewhere in `/usr` outside any mount, in an archive, or in `.git` or `.snapshot` is not recognized.

A model-run check of that fix read a copy in a mount below `/usr`. The sandbox shows such a directory anyway, so it got no mount of its own, and with that no masks. The system directories now get them too.
That alone made the command fail with "changed while the task ran", because the check of the host's tools compared the mask with the file. It now skips masked copies, which the mount's fingerprint covers.
`test_copy_of_a_key_in_a_mount_below_a_system_directory_is_masked` shows both.

**Tests.** In `tests/unit/executor/test_confinement.py`: `test_former_path_of_a_key_is_not_masked`, `test_key_that_is_installed_and_renamed_between_commands_stays_masked`,
`test_key_that_is_renamed_before_the_worker_starts_is_masked` and `test_copies_of_earlier_keys_of_the_cluster_are_masked_and_other_keys_are_not`.
