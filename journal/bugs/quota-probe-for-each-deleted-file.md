# Each deleted file cost a probe of 4 MiB

Deleting 500 one-line files wrote 8 GB on overlayfs. `quotactl_fd` fails there, as on Btrfs and tmpfs, so a quota is possible, and the supervisor wrote [its probe](full-quota-commits-truncated-output.md) before every deletion.

**Fix.** The supervisor keeps deleted files allocated, and one probe, which writes no data, precedes the release of a batch. The same job now writes 7 MiB in all. [supervision.md](../supervision.md#full-disks) has the options and the costs.

**Tests.** `test_deletions_share_their_probes` and `test_space_of_a_deleted_file_can_be_used_at_once`.
