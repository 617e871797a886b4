# The promise check of open jobs, skips, membership and limits

A model that had written none of this code listed its promises, read it for windows in which one breaks, and aimed a test at each. Random faults came last.

## Promises

| Source | Promise |
| --- | --- |
| Appends | One is validated and acknowledged like a submission, and is applied once, however often and by however many clients it is sent. It speculates on kept outputs, and is rolled back with them. |
| `keep` | The output stays until the job succeeds, through cancel, retry, backup, restore and reuse, with or without a bucket. |
| Groups | Each is released once, and only when it is complete and committed. |
| Close | A closed job ends. |
| Skips | A skip is tagged, rolled back, committed and reused like any result. |
| Tools | An image name has one digest in a job. Every export gives the same ledger line. |
| Limits | They hold over the whole job, across partitions and failovers. |
| Membership | No change leaves two majorities or loses a commit. |

## Findings

No committed result was lost, and nothing unverified was released. Each fix has a test that failed without it.

| Finding | Cause | Rule | Test |
| --- | --- | --- | --- |
| One job ran two digests of one image name. | Pins were derived from the image summaries, which have one tag for each archive. With `tool:1` and `tool:latest` on one image, one name was not pinned. | Each submission's index records its references. | `test_each_name_of_one_image_keeps_its_digest` |
| The same, with concurrent appends. | Linking an append again did not compare its references. | Linking refuses a reference that contradicts the job's. A repetition takes the pinned one. | `test_append_that_resolved_a_name_beside_another_is_refused_until_it_is_repeated` |
| An append changed `image_tag` and `record_digest` in earlier ledger lines, so `--follow` refused to resume. | The last tag of an archive won. | The first wins. | `test_ledger_is_resumed_after_an_append_with_another_name_of_the_image` |
| Appended commands silently ignored the entry point of the job's image. | Only a submission's own header was checked. | The inherited image takes the same check. | `test_appended_command_must_choose_whether_it_uses_the_entry_point` |
| A job used twice its limit. | A partition waited only for the partitions that existed when it was claimed, so it did not count an append that was being adopted. | It uses the current record. | `test_first_partition_counts_the_units_of_an_append_that_is_being_adopted` |
| A job with limits had 106 takeovers in 240 simulated seconds without a fault. | Its owner offered a partition to the idle scheduler, and claimed it back at once. That also opened the window above. | Such partitions are not offered. | `test_idle_scheduler_is_offered_no_partition_of_a_job_with_limits` |
| `forerun report` showed open groups as released, and crashed on a job without tasks. | It looked only at commits. | A release is the later of the last commit and the completion. | `test_open_group_is_released_when_it_is_completed` |
| A recomputation that fails everywhere stalled for over 120 s. | It needed an error from a second domain, but tried the 49 untried workers of the first, 16 s apart. This is older than open jobs. | Among untried workers too, the least often avoided domain comes first. | Seed 7310002464 |

The last fix did not help once every worker of the other domains had been tried. [A further rule](bugs/placement-retries-return-to-broken-workers.md#one-domain-cannot-confirm-its-own-error) covers that.

Two reports were the simulator's own errors, and its checks now cover those cases: the lost output of a task that a corrupt gate had wrongly let run, and a task that fails for a lost input
after an execution of an earlier run had omitted that input.

## Windows without a finding

| Window | Evidence |
| --- | --- |
| A kept gate is rolled back or revoked before, during or after an append's claim and subscription, while schedulers restart and every worker is replaced. | 200 seeds of `test_kept_gates.py`, with 176 revoked and 587 rolled-back attempts |
| A kept output shares its bytes with a cut that is freed. The job is cancelled, each store's disk is wiped in turn, and then all workers'. It is reused by other open jobs, deleted, restored and retried. | One script on real processes, with and without a bucket. Late appends read the right bytes, and the first job recomputed nothing. |
| A late append reads a kept skip, or is gated by a kept file that only the sink holds. | The same script |
| Skips, omissions, `links`, sources, `retry` and reuse together in one open job | One script through `status`, `explain`, `logs`, `results`, `verify`, RO-Crates and `report` |
| An append arrives twice, late, or after a lost reply. | Read: the compare-and-swap names the previous list, and the content digest covers ids, rules and groups. The histories repeat every call. |
| `close` races with an append, a retry or the last commit. | Read: each of them ends a settled job in its own transaction. |
| A store's collector or the bucket's sweeper has a record from before an append. | Read: logs are read for all current partitions, and an append that adds objects is fenced by the deletion revision. |
| A follower sees a group's last commit and its completion in either order. | Read: the record precedes the logs, and an open group is reported only by the step that sees both. |
| WDL releases a sample early after an interruption, a refusal or a failure. | Read only. `tests/wdl` already aims at each window that was found. |
| Two stores move in a row, or a move is interrupted. | Read: the second needs a majority that has caught up since. The histories below include consecutive moves. |

A worker that has not reconnected to a restarted scheduler does not count towards a limit. One of 11 excesses in 150 random runs had that documented cause.

## Random faults

- Nine recorded histories on real processes, six with a bucket and three with five stores. Each had eight rounds, begun during appends: a moved store with an empty disk, a replaced scheduler,
  killed or paused nodes, or a kill of the whole cluster. Every job had gates and skips. 243 jobs, 4,374 acknowledged appends including repetitions, and 10,910 commits gave no violation.
- 3,000 simulator seeds from 7310000000, before the fixes: 13,877 appends, 2,282 skips and 37,473 faults. They found the stalled recomputation and one of the simulator's errors.
- 1,200 seeds from 7320000000, after the fixes: 5,884 appends and 14,900 faults, with no violation. The recorded histories were not repeated then.

## Wrong guesses

- That a sample which fails in the first append could never be omitted, because its partition surveys only earlier ones. Omission rests on exit status 65 alone.
- That a skipped hub could reach its consumers as a shared input. A skip is shorter than any shared value, and a rollback removes the earlier one.

The reading found every defect but the stall. All lay where one feature meets appends, and none in lineage or commits, which skips and appends had left unchanged.
