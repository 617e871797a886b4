# An append that had exited 2 appeared after a retry

A model-run check of open jobs found this. The job was cancelled while the append read its file, and a store was paused for 2 s.

**Cause.** The paused etcd member held a copy of the command. It named the job's state and last append, and both recur after `cancel` and `retry`.

**Fix.** The command names the job's run too. That also keeps an append that was planned before `retry --accept-changed-mounts` from bringing deleted pins back.

**Cost.** An append that crosses a retry is linked and sent again.

**Tests.** `tests/unit/store/test_late_commands.py`.
