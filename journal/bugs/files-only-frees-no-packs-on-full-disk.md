# `delete --files-only` on a full disk never freed small files

It exited 0. The 50 MB of files under 1 MiB stayed, also after space was freed, the command was repeated and the stores were restarted. A model-run check of full disks found it.

**Cause.** Small blobs share packs with the job's log. Their space returns when the pack's live blobs are copied to a new one, which needs space. The need to try again was kept in memory, and was looked at only by a later deletion from the same job, of which there is none.

**Fix.** When the copy does not fit, the store first punches holes between the live entries, which needs no space, and then copies. It does not punch a pack that a set-aside copy links. A job with expired files counts as done only once all of its packs are compacted, so the repair loop retries, also after a restart.

Punching holes at every deletion was rejected: it would put a system call for each freed cut on the path of commits, and frees nothing of blobs below a block. Packs that an earlier release left behind are freed with their job.

**Test.** `test_space_of_packed_files_is_freed_on_full_disks` in `tests/cluster/test_store_expiry.py`.
