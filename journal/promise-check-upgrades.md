# The promise check of upgrades, the built package and every reproduction

This check was made without having written the code. It ran on one busy 32-core machine, so it gives no times. It found no defect.

## Upgrades

Each release was installed from `git archive`, and started 3 stores, 2 schedulers and 3 workers. Its commands had stored and `in_place` files, a mount,
a directory output, unpublished intermediates of 2 MB and one failed audit. The expected bytes were computed without forerun.

1. One job succeeded, one failed and one was cancelled. A fourth, of 38 commands and 4,080 synthetic tasks, was running.
2. The release wrote a backup and exported all four. Then every node got SIGKILL, with commands running.
3. The new release started on the same directories. Each export was compared with the earlier one, and checked with `verify --partial`.
4. The running job finished, the cancelled and the failed one were retried, and the first was submitted again with `--reuse`.
5. A new cluster restored the backup, and finished the running job from it. db27b0b has no `backup`, so the new release wrote that one.

| Release | Commits at the kill, of 4,118 | Earlier files and ledger lines | Unfinished jobs | Restore |
| --- | --- | --- | --- | --- |
| db27b0b | 15 | Equal | Right bytes, one line for each task | Equal |
| 903259a | 15 | Equal | The same | Equal |
| 9f95422 | 14 | Equal | The same | Equal |
| 2a12099 | 13 | Equal | The same | Equal |

The table is from a wheel of f7b04673. All four were repeated at d76d9637, with 13 or 14 commits at the kill and the same outcome.
A WDL run of 9f95422 and one of 2a12099 were killed with their clusters, during calls behind a condition. Repeated with that wheel, both gave the right output.

The first version of the check waited for 20 commits, and one job had then finished before the kill. It now requires an unfinished job.

`--reuse` ran every command of the earlier job again, as the changelog says. For a few tasks the preview gives a misleading reason: "an external file
has changed" for an untouched `in_place` file, and, for jobs of db27b0b and 903259a, that the order of modification times has changed.

## The interface of 2a12099

b9b14125 renamed many identifiers, so f7b04673 was compared with 2a12099.

| Compared | Outcome |
| --- | --- |
| The members, parameters and defaults of everything in `forerun.__all__` | None is gone or changed |
| The keys and types of 13 `--json` outputs and 3 ledgers, from the old tutorial under both releases | Only additions |
| The names of metrics in the source | None is gone |
| The fields of every struct outside `messages/`, and each code word of the old manual | What is gone is internal or belongs to a replaced mechanism: pins of single files, unconfined commands, and the jobs of a WDL run. The changelog has their upgrade steps. |
| The old tutorial, Python example and `examples/variant-calling`, run by the new wheel | They pass, and the results equal `sequential.sh`'s |

The wheel was installed outside the checkout. Today's README example, tutorial and `examples/variant-calling` pass with it. An installation from a
`git+file://` URL succeeded and printed its version. `panel` was not run from either.

## The reproductions

All 122 scripts of the bugs found at 9f95422 and 2a12099 ran at d76d9637, without their controls. For a bug that depends on timing, one run proves little.
116 hold, T4 at its second run. None of the other six showed a wrong or lost result:

| Script | Verdict | Reason |
| --- | --- | --- |
| L5, `checkpoints_skipped_after_cancel` | Inconclusive | It waits for intermediates to commit before their consumers, and they are now only verified. It holds when it adds `verified_count`, as the changelog says. |
| O1, `placement_broken_workers_omit_good_samples` | Inconclusive | `"confined": false` is refused. |
| O8, `omission_after_timeouts`; O9, `omission_of_sample_that_succeeded` | Inconclusive | They break a host through its `/usr` during a job, which pinned trees hide from commands. |
| O10, `omission_only_task_of_step_on_broken_hosts` | Bug | The job pins the tree of the two hosts that lack the file. It fails and omits nothing, and a plain `retry` keeps the pin. With `--accept-changed-mounts`, the cohort had both samples. |
| T10, `tools_pinned_absence_fails_good_task` | Bug | Two of five hosts have the program. A job sees only what most hosts have, which the changelog and the failure's hint say. |

T4 to T6 and some scripts of omissions give each simulated host its own cache, into which it may copy the 6 GB system. Five scripts at once took 40 GB and filled the disk,
so run those one at a time. O5, O7 and T4 then had no verdict, and held when repeated. L15 to L17, T1 and T2 were repeated too, and held again. O2 to O4, O6, T3 and T5 to T9 held only in
a run that may have overlapped the full disk. T1 committed no sample in either run, so it shows only that nothing wrong was committed.
