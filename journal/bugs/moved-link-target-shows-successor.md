# A mount whose link followed its moved target showed the successor

**Found by** a model's reading of `worker/trees`, and reproduced on real sandboxes.

**How it showed.** The mount `current` led to `latest/tool`. `latest` was renamed, the link was updated, and v2 was installed as `latest/tool`. Without
inotify, a job that had pinned v1 then ran v2.

**Cause.** The scan found the same inodes through the link, so the plan stayed, and it binds the earlier real path.

**Fix.** Other real paths start a new generation, like a write.

**Test.** `test_link_that_follows_its_moved_target_does_not_show_the_successor`.
