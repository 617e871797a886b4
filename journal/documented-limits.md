# Limits that the manual stated

A model-run reading of the manual at 9f95422 found 23 places where it promised less than the project set out to, or contradicted itself.
Several had been written after a failing run, in place of a fix. This entry says what became of each. The README lists the known issues.

| # | The manual said | Outcome |
| --- | --- | --- |
| 1 | A task may commit what two executions agreed on by chance, and a day stamp passes unnoticed. | No fix is possible: equal bytes are all that an audit sees. The README states it. The loss of such an output is fixed by retention and checkpoints, apart from a known issue. |
| 2 | Two machines with one fault pass the audit, and a local cluster audits itself. | No fix is possible for the first, and one machine has no second. The README now says "failure domains" and states both. |
| 3 | A job may mix two versions of a tool that its script does not name. | Fixed by tracing. An edit that keeps size, mtime and ctime, with no inotify event, could be seen only by hashing every mount around every command; it stays an assumption. |
| 4 | A machine's fault can omit a good sample. | Fixed: only exit status 65 omits. |
| 5 | Both executions may agree on an output that plain bash would not give. | `EXDEV` is fixed on workers that trace. Modes and times stay normalized, because two executions could otherwise not agree. A background job's status is ignored as in bash. |
| 6 | Nothing is promised under memory errors in schedulers or stores, yet a wrong store is outvoted. | Both are true: stores vote on writes, not on reads, which `sink.md` now says. A scheduler's verdict has no replica, so covering it needs a second scheduler that repeats every decision. That was not attempted, and it stays an assumption. |
| 7 | A WDL sample is released in every job, and `after` ignores a failure. | Both fixed. |
| 8 | Repeated JSON keys, rows with `#`, subheadings and unknown WDL runtime keys are accepted. | Repeated keys and subheadings are refused. `#` starts a comment by convention ([sample-sheets.md](sample-sheets.md)), and WDL tells engines to ignore unknown keys. |
| 9 | Unaudited logs and diagnoses are shown. | Kept, and labelled: without them a failure cannot be understood. The README states it. |
| 10 | A rollback cannot undo the effects of an unconfined command. | No fix is possible. Confinement is the default. |
| 11 | After a majority is rolled back, released results may vanish. | No fix is possible once no disk holds them. The README states the condition. |
| 12 | An intermediate that cannot be recomputed is lost with two workers. | Fixed by retention on a majority of stores, apart from the known issue of row 1. |
| 13 | Any client certificate can delete any job, and backups lack `in_place` files and checkpoints. | Backups hold retained outputs. An `in_place` file is by definition not copied. Revocation and rights per job would be new features. |
| 14 | After a power cut in which one store dies, the others wait for an operator. | No fix is possible: they cannot tell a dead store from a slow one with the only current copy. The README states it. |
| 15 | A task that no two failure domains can run waits without end. | Kept: workers join during jobs, so failing would be wrong for a cluster that is still starting. `status` names the cause. |
| 16 | Two hung executions are duplicated only into an idle slot, after up to an hour. | Hung executions are now restarted without an idle slot. Nothing tells a hung first task of a step from a long one, so the hour stays and `timeout_s` has no default. |
| 17 | Passing faults can fail a job until `retry`. | Kept: a task that fails in two domains in every attempt looks like one that always will, and unbounded retries would never end a job with a typo. Nothing is lost or omitted. |
| 18 | Running jobs survive an upgrade, but should finish first. | Both hold, and `storage.md` now gives the reason for the second. |
| 19 | Unreproducible outputs are always copied, but reused ones are not. | Fixed: both are retained. |
| 20 | A task without its mount waits, or fails; `retry` of a running job does nothing, or drops pins. | The pages now name the conditions: a pinned mount, and `--accept-changed-mounts`. |
| 21 | An export has every ancestor, but a group's has not; "released" had two meanings. | `results.md` names the exception, which protects other patients. In the users' pages, released means committed. |
| 22 | Secrets belong in the environment, which backups hold; all connections use TLS, but not the dashboard's. | Both pages now say so. The dashboard listens only on loopback. Encrypted backups would be a new feature. |
| 23 | WDL runs "unchanged", but some workflows are refused. | The README now refers to the limits in `wdl.md`. |
