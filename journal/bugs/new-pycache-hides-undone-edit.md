# A new `__pycache__` hid an edit that was undone

**Found by** a model's reading of `worker/trees`, and reproduced on real sandboxes. NFS was imitated by a worker that takes its disk for remote.

**How it showed.** A tool was edited, tried and restored with its mtime while a command ran, and the result was accepted. It needed a mount without inotify, or an
overflow of its queue. On NFS both executions see such an edit.

**Cause.** Changed ctimes were put down to any new hard link or ignored name anywhere in the tree. Trying an edited module creates one.

**Fix.** Those explain ctimes only if inotify had every event. Comparing each entry by itself was rejected: a file that is added and removed beside a new
`__pycache__` leaves the same stat data as the cache alone. The cost is that such use repeats the running commands once on NFS, after which they run on a copy.

**Tests.** `test_use_of_a_tool_does_not_hide_an_undone_change`, and the one `_whose_events_are_lost`.
