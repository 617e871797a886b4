# Checks that were loosened

A test that is changed beside the code that it tests can hide a bug. So a model that had written none of these changes read each
one, and ran the old test again where it could. Figures are from the simulator.

## Before release 9f95422

| Commit | What had changed | Verdict | Now |
| --- | --- | --- | --- |
| 527b0e0 | A job with a hanging execution had to end; then it had to run still after 900 s. | The old test was wrong: its execution was healthy and took 10^6 s, so it required that a long task be given up. The new one showed no end at all. | The job must end without an omission after one or two hangs, and after a long execution. Writing that test found [a bug](bugs/long-task-fails-through-its-duplicates.md). |
| 0b49812, a575765 | `lacks_evidence_to_omit` was widened twice. | Both described guesses that the scheduler no longer makes. | Deleted. It excuses only an ancestor that does not exit with 65. |
| 05d2718 | The test of five stores ran `recover`. | The old test was wrong. The third store has restarted, and with an old disk it may have left the generation with the two absent ones. | It also runs without `recover`, and the absent stores return. |
| 05d2718 | The start-up model checked only the newest generation for lost writes. | Needed only for a paused proposer, whose generation no majority may flush. | Restored in every model without pauses. |
| 6740a5f | `test_time_scale.py` lost a fault. | No reason was recorded. | Restored. |
| f70b668 | It got 5% of slack, and its fault became twice as long. | The busy night's old bound compared two samples of noise: over four seeds, one unstretched night took 14.6 to 15.3 s, and the ratio was 0.93 to 1.01. With the shorter fault, four kinds gave 0.93 to 1.05. | The long night, whose order is fixed and whose fault is shorter still, has no slack. The busy one keeps it, and its longer fault. |
| 104bf12 | After any drain, no lost output had to be released. | Too wide. | One of the attempt's own workers must have drained. |
| 104bf12 | A run without faults may recompute if workers and stores both lack space. | Right: an evicted output can be nowhere. | Unchanged. |
| 6547904, 486e59a | An ancestor's failed audit, or its changed size, may stop an execution. | Right: both require a rollback, and the checker observes them itself. | Unchanged. |
| 99f2ad6 | The deadline for progress grew by the longest execution. | Right: a slow worker can need longer than the old deadline for one task. A stall never ends, so it is still found. | Unchanged. |
| f45ff77 | A dead scheduler's connections expired before the check for leaks. | It hid that only a job's owner could end it on the workers: without it, seed 235 failed. | Deleted, since any scheduler now says that a job has ended. All 600 seeds pass. |
| d7f679d | The workload of the adoption test changed, and later again. | The first one passes today. | The first and the present one run. |
| d7f679d | The long task of the recall test joined the step of the short ones. | The old workload meets its deadline without a recall. | Both run. Only the new one must recall. |
| 4929e1f | A log that had to be empty may have entries. | Right: launches are logged now. Commits, failures and supersessions are still excluded. | Unchanged. |
| 6c8e962 | The promise check skipped the final state of a job that a client tried to delete. | Too wide. | A job that remains is checked in full, and must not remain after an acknowledged deletion. Of a deleted one, the last report is checked. |
| 6c8e962 | After the loss of a held result, a task could launch on a reused input without bytes. | Outdated: no reused result is recomputed now. | Deleted. |

## Since that release

| Change | Verdict |
| --- | --- |
| Bad samples exit with 65, and the checker of omissions requires that. | Required by the new rule, and stricter. The tests in which a missing library must omit nothing now pass by that rule alone. |
| A failure that a takeover replays is not judged again. | Right: the new owner has no retry counts, and the deciding epoch was checked. |
| Four tests of recomputing a reused result, and one of its checkpoint, became one that requires its bytes in the sink. | Stricter. |
| An attempt of an unreproducible step may wait for its copy. | **Was weaker:** the checker took the scheduler's word for which steps those are. It now requires two wrong results of the step, or a reused job that names it. |
| A reused intermediate is freed, instead of never stored. | Required. The test again asserts that the stores lack it before a job reads it. |
| Tests of turnover use synthetic tasks, because commands now get checkpoints early. | **Was weaker** on real processes, where the test of a drain runs with commands again. With commands, 13 simulated cases fail: 11 on exact counts of checkpoints or recomputations, and two that require no recomputation after every node has crashed. Those have 2 and 3 among 800 tasks, and none if the stores have no room: a checkpointed input makes a recomputation cheap, which shortens the wait for a returning worker. That costs time only. |
| Tests of recomputation give the stores no room, and a run without faults may checkpoint commands. | Required, and their assertions are the same. |
| Disks may fall below 80% if the stores have room. | Right: that was a precondition, and both cases are asserted. |
| The tests of the word parser are gone, and the other tests of programs run confined. | **Weaker** for unconfined commands. A program that one calls by a path outside `PATH` and the system's directories, or an interpreter there, was pinned and no longer is. That is a known issue, with a test that is expected to fail. |
| The tests of disk pressure got 900 s instead of 300 s, after one had stalled. | **Was weaker.** The stall is fixed, and those tests take at most 68 s, so they have 300 s again. Only the new, longer chains have 900 s. |
| The checker follows verdicts that await pins. | Stricter. |
| A sample named `2` removes a script with `head -n 2`. | A changed behaviour, documented and asserted. It removes more. |
| Reports name programs, not command lines, and orphans are ended. | Required. The task still fails, and no process remains. |
| A patched `disk_usage` no longer shows a full disk. | Replaced by a real filesystem, which is stricter. |
| An external file is 4 s old instead of 0.25 s. | Required, since inputs of one size get distinct seconds. The next test has a file of 0.01 s, and requires the order. |
| A further WDL job must not publish a BAM, instead of leaving it unreadable. | **Was weaker.** It retains what it reuses, so the test now also waits for the stores to free the files. |
| A WDL call that edits an input which an output names fails, instead of returning the edited copy. | A changed behaviour, asserted for nine kinds of edit. The released expectation about published tasks is back. |
| The stores may pull a verified output whose ancestor the scheduler lists as a released, unreproducible import. | The checker trusts that list, but still requires verified bytes. |
| Checkpoints are counted in blocks, and helpers and messages have other signatures. | Required, and still exact. |

## Changes after 4de004b

Model-run checks that wrote none of these read them, without running them. The changes that are not listed were as strict or stricter.

| Change | Verdict |
| --- | --- |
| The simulator's checker accepts the rollback of a reused result that does not fit the stores. | **Was too wide:** it excused every one once their total was too large. It now excuses only the excess. That is still looser than before, in the two tests that reduce the space; the one of reuse asserts exact counts. |
| A worker must answer a ping before its result verifies that of a machine that joins. | Required by the fix for rebooted machines. |
| The test of incomplete traces uses an overlay instead of `chroot`, and 40,001 paths instead of 20,001. | `chroot` is now traced and has its own case, and the limit grew. |
| The test of a rebuilt key directory runs on a separate filesystem. | A new test covers the shared one. |
| A new test of unnamed columns uses `0101` instead of `101`, and a new test of full disks became an expected failure. | **Weaker,** because their fixes were partly undone. Both cases are known issues. |
| A new test of quotas lost its `fallocate`, which the tracer now catches first. | **Weaker:** it still tests the probe, but makes no refused write. |

## Seeded bugs

`python -m experiments.mutations.run --seeds 600` uses the seeds of CI, and then its scripted scenarios. It ran at 3cc40d9, and was
stopped during the scenarios of the last of its 68 mutations, which was then run against the tests of reuse alone.

| Detected by | Mutations |
| --- | --- |
| A seed from 0 to 599 | 58, `adopt-logged-supersession` with seed 1 among them. The highest seed needed was 479. |
| Only a scenario | `accept-old-epoch-messages`, `omit-published-output`, `adopt-what-an-earlier-owner-omitted`, `ignore-logged-launches`, `trust-recomputed-sizes`, `reuse-ignores-pinned-mounts`, `recompute-small-reused-result`, `defer-for-ever` |
| Only a unit test | `ignore-memory`. A new scenario, with three schedulers on two workers, detects it. |
| No seed, and no test of reuse | `commit-reused-result-that-is-gone`. Its edit no longer commits anything, because the copy to the stores decides that now. It edits that decision instead, and seed 0 detects it. |

## Tests that failed now and then

`tests/faults/test_small_disks.py` passed four more runs on a loaded machine, so the cause of its one failure is unknown. The
WDL fixture error was not looked for. The promise check crashed once, copying a killed worker's `executions` while their supervisors
deleted them; it now leaves them out.

`test_lost_output_is_recomputed_and_checked_against_its_committed_digest` failed once under load because its job succeeded. It corrupts both
workers' copies of a committed output, and so raced with the checkpoint that every command's output now gets. Its stores now cannot take
checkpoints, so the recomputation that it checks always happens. The assertions are unchanged.

`test_noexec_data_directory_gives_right_results_or_none` failed once because its `noexec` worker completed no execution, probably while it scanned the host's programs.
With that scan delayed by 8 s it failed 3 of 3 runs. It now has one ordinary worker instead of two, so every task needs the other. A second model's reading found it as strict.

`test_the_job_uses_the_output_of_its_early_executions` counted five executions instead of four in 8 of 400 runs under load. Each time the scheduler had rightly duplicated an execution
that lagged behind its partner. The test now has two workers instead of three, so no duplicate is possible. Its assertions are unchanged. A second model's reading found it narrower:
only the simulator's version now detects a needless duplicate.

## Reused results that do not fit the stores

[Such a result is now rolled back](bugs/reuse-fills-stores.md), which the check for needless rollbacks had to accept. Its first version excused every discarded result once all
reused outputs exceeded the partition's share, which a second model's reading found too wide. It now counts only the discarded output and those that are still held.
`test_intermediates_beyond_half_of_the_stores_space_run_afresh` asserts the exact number that is kept.

## A WDL call that uses only a file's name

The case `known_parts_of_unknown_values` expected one job for a call that used only `basename` of another call's file.
[Ordering by references](bugs/wdl-ordering-input-is-ignored.md) needs two. The case was first changed to pass the file too, which a second model's reading found to hide
that cost. Both workflows now run: the original expects exactly two jobs, and the one with the file exactly one.

## WDL results that change in a further job

`test_value_that_changes_in_a_further_job_is_expanded_again` and `test_outputs_are_kept_if_a_call_changes_before_a_further_job` edited a staged file to give a
call another result. [That now ends the run](bugs/wdl-sheet-replaced-during-run-loses-results.md), so for a time both disabled that check, which was looser.
They now change the call's `postprocess` script between two jobs, and run the unpatched client with the same assertions.
`tests/wdl/test_input_versions.py` covers an edited file.

## Outputs that leave full workers

A second model's reading found three of the simulator's checks weaker after [this fix](bugs/released-output-has-one-evictable-copy.md).

| Check | Had accepted | Now requires | Still looser than before the fix |
| --- | --- | --- | --- |
| `_check_failure` | Any failure beside a full disk, once all outputs ever committed exceeded half of a store | One worker has refused writes over 55 s and holds a committed intermediate that is not retained; on a completely full disk, one without a checkpoint. The intermediates that still exist exceed a partition's share. | Any task may then fail, whatever its message, and the refusals need not be consecutive. |
| `list_stored` | Any task that an entry freed | Its blob is on the stores, or was when it was freed. | It need not stay until the job's end. `check_freed_outputs` checks when it goes. |
| `check_publication` | A copy of any committed output of a command | It is a result, or a worker that was full or drained has held it. | That may have been at another time, and the output may have other holders or no further consumer. |

`checkpoint_unnoticed_date` is narrower: its stores have no space to retain the output, since only then does a drain leave a single checkpoint.
`test_output_survives_any_loss_straight_after_a_drain` covers stores with space. Two tests of results that wait for space disable `check_freed_outputs`, because they free an input before its consumer commits.

`test_audit_on_two_faulty_machines_is_outweighed_by_audits_on_one` allowed at most two retained outputs after a wrong mark, and now [expects all five](bugs/corrupt-audits-end-retention.md).
`test_job_whose_irreplaceable_outputs_fit_nowhere_fails_soon_and_loses_none` had unlimited space for checkpoints, with which its job [now finishes](bugs/unreproducible-outputs-never-spill.md). It has four blobs on each store.

## A hub that is verified and consumed within one step

Seed 7101040 failed the `tag` check. In one step of one scheduler, partition 2 verified a hub and sent its output to partition 0, which launched a consumer.
The tag rightly omitted the hub, since a tag names unverified ones. But the checker reads the partitions after the step, and read partition 0 first.

Excusing every hub that is verified by the end of the step would also excuse one that is verified after the launch. Instead the checker now reads the other
partitions' states at the moment when a tag is built. A hub that is unverified then is required as before, and an excused hub's release must pass the P1 checks.
Rollback does not depend on these hubs: the consumer's partition treats the input as unverified until it is committed, which the unchanged `record` and `rollback missed` checks cover.

## A synthetic result that is published again

Seed 7100040 failed `unverified bytes`. After a consumer had failed to fetch a committed, published output, the scheduler published it again to learn whether the stores
still had it. Those were the verified bytes, which the same check had accepted before the commit. It allowed the repetition only for commands.
It now also allows it for a synthetic task's committed attempt, if the task is published and a fetch of that output has failed. That one case is new; the digests must still be the correct ones.

After both changes, 13 related mutations were still detected, including the four of tags. Two new ones aim at the changed conditions: `export-omits-hubs` fails `tag` with seed 1,
and `republish-any-unavailable-output` fails `unverified bytes` with seed 3.

## Outputs that no restored clock can recompute

A second model's reading found no weaker assertion after these outputs became retained, but three other set-ups.

- Three tests in `test_lost_outputs.py` need an unconfined output that is lost. Their workers are patched to report it as replayable; a new test uses ordinary ones.
- `test_output_with_an_unnoticed_date_survives_any_loss_of_workers` was an expected failure, and now covers only unreplayable commands. Other expected failures cover full stores and finer stamps.
- `test_unreplayable_outputs_do_not_block_small_stores` got less free space soon after it was written.

## Sample sheets that became ambiguous

Two accepted sheets are now refused, and their tests changed. A filtered data frame with the index 45, 46 has the form of a sheet with the patient numbers 101, 102,
so the accepted case has a `patient` column. `#N/B` has the form of the comment `#T/N`, so the accepted row starts with `#N/A`.

## An assertion that was cut off

A new test was inserted above the only assertion of `test_stale_outputs_leave_full_disks`, which then checked nothing. A second reading found that, and the assertion is back.

## A set-up that raced with the repair

`test_drain_copies_a_retained_output_that_no_store_has` deletes an output from every store, and waited for one to log the loss. It timed out there once.
A running job retains the output again by itself, and in a passing run the new copy arrived 6 ms before that log line. If it arrives earlier, no loss is logged.
The set-up now also ends when a deleted file is back. The drain and the assertions are unchanged.
A second reading found that the running job's case can pass without a copy by the drain, as it could before. The cancelled job's case now asserts that no store has the output.

`test_renamed_key_in_a_system_directory_is_masked_after_a_restart` failed once beside other test runs. By reading, its stand-in for `/usr/local` lies below a shared temporary
directory, and a change of any ancestor counted as a change of a masked directory. The test is unchanged, and [the system is fixed](bugs/directory-above-a-key-counts-as-changed.md).

## A test that asserted the omission of pins

`test_pins_of_workers_take_only_the_remaining_room_of_a_backup` asserted that a backup keeps exactly 7 of 30 workers' pins, which was [the bug](bugs/worker-pins-overflow-backup.md).
As `test_pins_of_workers_do_not_displace_the_other_pins_of_a_backup`, it asserts that all 30 are kept. Its other assertions are unchanged.

## WDL tests of a second upgrade and of numbered samples

`test_second_upgrade_releases_no_sample` added a reason to a plan that reused everything, and expected one more deferred job. The fix reuses the results instead, which that
test could not see. Its replacement changes the workers' fingerprints before every job, and asserts that the samples are released and that no job which releases one executes the check.

A sample `1` whose call prints `1` now continues in `1+2`, as `chromosomes_of_a_sample` demands. Six cases used such names and expected one group. Four in `test_partial_collections.py` now expect
the suffix, one there takes the name from the samples' array, and `test_group_waits_for_a_second_scatter_over_its_sample` names its sample `alice` instead of `a`.

## An injected SIGKILL that counted as external

`test_child_that_is_killed_in_a_group_stop_fails_no_command` makes the supervisor send a SIGKILL at an exact moment, in place of the command. Such a signal [now discards the execution](bugs/hidden-signal-commits-empty-output.md).
Its set-up turns that check off. The command, the moment and the assertion are unchanged.
A second reading found it as strict as before: without the tracer's handling of `EIO` from `PTRACE_LISTEN`, it fails on that error. `test_external_signals.py` covers the check that is turned off.

## A second reading of the tests of backed-up pins and of WDL groups

| Test | Verdict |
| --- | --- |
| `test_pins_of_workers_do_not_displace_the_other_pins_of_a_backup` | Stricter: it has the same set-up and other assertions, and requires every pin. The count of 7 also bounded a command's size, which `test_pins_of_workers_that_exceed_one_command_are_restored` now checks on real stores. |
| `test_second_upgrade_releases_no_sample_while_its_check_runs` | Right to change. It no longer fixes the number of jobs, but checks each job's releases against what it executed. Both cases fail on that assertion with the source of 582fb38. |
| `test_job_that_runs_committed_calls_with_other_tools_releases_no_sample` | Stricter: the same sequence of releases, with two samples and with the executions. |
| The three cases that expect `_2` | Right to change. They compare the same exact lists, and `docs/wdl.md` gives the suffix to a number whose text has another origin. |
| The two cases with other names | As strict: their assertions are unchanged but for the name, and they also pass with the source of 582fb38. |

Two tests in `test_tracing.py` expect the [new names](bugs/pins-unlisted-file-covers-real-path.md) of an unlisted file's and an unreadable program's pins. Nothing else in them changed.

`test_restore_evicts_nothing_for_evictable_blobs` restored a running job, and so required the omission that makes such a job fail. It now restores a cancelled job, with the
same assertions and the suffix `_of_an_ended_job`. `test_restore_evicts_an_ended_jobs_blob_for_that_of_a_running_job` covers the running one. A second reading agrees: the old expectation was the bug.

## A test that released its command with SIGKILL

`test_the_job_uses_the_output_of_its_early_executions` ended a `sleep ... || true` from outside with SIGKILL, which now [discards the execution](bugs/hidden-signal-commits-empty-output.md).
It sends SIGUSR1, like the barrier of the fault tests. Its assertions and timeouts are unchanged.

## A second reading of the tests of pin names, early executions and a map's values

| Test | Verdict |
| --- | --- |
| The two in `test_tracing.py` that expect `UNLISTED_FILE` and `UNREADABLE_PROGRAM` | As strict. Each still requires exactly one conflict, on the same path, after the same change. |
| `test_the_job_uses_the_output_of_its_early_executions` | Right to change, and as strict. A SIGKILL from outside must now discard the execution, which `test_external_signals.py` asserts. SIGUSR1 ends the same `sleep` at the same moments, and the test still requires four executions and no recomputation. |
| The case `values(m)` of `test_other_samples_are_processed` | Right to change, and as strict: it compares the same exact list. The values come from `read_int`, not from `names`, so `docs/wdl.md` gives their groups the suffix, as in the case `flatten(lines)`. |

## A second reading of the tests of pinned trees and of the durable frontier

A model that wrote none of the changes read `git diff -M 2a12099 395b8d12 -- tests experiments/mutations`: every changed or deleted test, and the new files that replace them.
It ran the tests that it restored or tightened, and seeds 0 to 615 with the tightened checker, but not the whole suite or the mutations.

| Test or check | Verdict |
| --- | --- |
| `test_outage_of_the_sink_before_the_first_pin_fails_no_task` | **Weaker, and it hid a bug.** Its successor covered only trees. With a large mounted file, an outage of the stores failed 10 tasks although two domains agreed. Fixed in b28647f5, with that case and three other deleted scenarios that still apply to large files. |
| The checker's "needless failure" | **Weaker, repaired.** Any stamped task could fail on one host's reports. Seed 668 needs an exception, so a host now counts only if it has itself reported two outputs for equal inputs. |
| The checker's "needless rollback" and "needless recovery" | **Weaker, repaired.** One shortage of space excused every later speculative rollback, and now does for 15 s. One recomputed reused result turned the second check off, and now excuses only itself and checkpoints. |
| `test_recomputation_takes_a_small_reused_input_from_the_sink`, `test_output_lost_between_verification_and_commit_is_recomputed_by_the_next_owner` | **Weaker, repaired.** The first accepted no recomputation, and had none. The second accepted any count. Both are exact again. |
| Mismatched recomputations on small disks, a scan that outlasts the stall timeout, `EINTR` from a handled signal, reads that do not stop | **Lost, restored.** All four pass. The last two had been known issues of unconfined commands. |
| `test_replaced_workers_do_not_fetch_every_reference_while_attempts_wait` | **Weaker.** After it failed, its stores were made full. The original workload is back as a second case, but with a limit of 64 fetches instead of 56. [The cost](drains.md) is not fixed. |
| `test_use_of_a_tool_is_no_change`, two job counts in `tests/wdl/test_workflows.py` | **Weaker in cost,** to close two wrong results: one execution is repeated where inotify is incomplete, and a workflow takes one more job. Results and counts are still exact. |
| `upgrade_harness.wait_for_job` | **Weaker on another machine:** it retries a job that is refused for a file that its fixture pinned. `test_job_of_an_earlier_release_continues_only_on_hosts_with_its_pinned_files` checks both outcomes strictly. |
| Early starts of commands; refusals of unmounted libraries, links and a `PATH` that the script sets | Changed behaviour, in the changelog. The first test's timeout doubled to 120 s, and the expiry of an abandoned execution is now only simulated. |
| The old seeds, and the tests of seeds 7301976 and 7302670 | New draws give a seed another run, so `REGRESSION_SEEDS` may no longer reach their bugs. Both deleted seeds pass the checker, and `test_reused_cut_is_copied_once_and_leaves_its_space_after_its_last_consumer` scripts their scenario. |
| Hosts that differ or are upgraded: `test_host_programs`, `test_traced_tools`, `test_unnamed_tools`, `test_mounts`, `test_tool_pins`, the traced paths and fingerprints | Decided. The job now succeeds on the pinned version, mostly on the differing hosts themselves. No test accepts two versions. A synthetic task still fails for lack of a job's mount, as at 2a12099. |
| Lost, evicted, retained and dated outputs; full stores; checkpoints of ended jobs | Decided. A differing recomputation revokes instead of failing, a job that does not fit waits and says so, and a checkpoint is one copy. The scenarios remain, with outputs that no recomputation reproduces. |
| The checker's invariant 17, revocations, trees and networks | Stricter. It no longer asks why a verified output is copied, which `test_undisturbed_night_copies_only_its_cuts_and_frees_them_at_their_consumers_commits` checks. |
| Unconfined and untraced variants, the restored clock, markers and confirmations, scripts that change a shared file, sample sheets | Decided, or deleted with their mechanism. The sandboxed variants keep their assertions. |
| Gates through a loopback port, waits for verified rows, keys, signals, full disks, `test_domains`, `test_git_references` | As strict or stricter. |
| Five deleted mutations | Three went with their code. Two were dropped as nearly harmless, which [the simulator's entry](simulator.md#seeded-mistakes) records and this reading did not confirm. |
| The 23 known issues that left the README | Each has a passing test of its scenario, or its mechanism is gone: unconfined and untraced commands, and the stores' eviction. A result beside another job's cut still waits for space, by design, and says so. |
| The 310 tests with new names at cbd9c9e9 | None is empty. Nine have no `assert` of their own, and call a helper that checks the outcome. |

After that reading, `test_checkpoint_is_given_up_only_after_its_failed_reads_have_cost_as_much` failed in one case, because e4225277 had widened its fault from checkpoints to every blob of the stores,
for ever. A committed cut is rightly awaited then. The test is unchanged, and its fault has its old meaning again; outages and partitions still keep simulated workers from all blobs.

## A second reading of two later edits

A model that wrote neither read them against 2a12099.

| Edit | Verdict |
| --- | --- |
| `reaches_stores` in the simulator's executor, after 28ec7a3f | Stricter. The flag affects only checkpoints, as at 2a12099, and the three tests that set it are about those. Outages and cut links now also keep a worker from every blob of the stores, which they did not. |
| `test_wdl_version_finds_the_true_variants` read the last job's groups instead of the second's. | **Was weaker:** it accepted any number of further jobs, and hid the cost of [a fix](bugs/wdl-group-released-with-outdated-value.md). That fix is replaced. The test reads the second job again, and the two job counts in `test_workflows.py` are those of 2a12099. |

The limit of `test_replaced_workers_do_not_fetch_every_reference_while_attempts_wait` is 56 again in both cases.

## The edits that came with the bucket and sources

A model that wrote none of them read every removed or changed line under `tests/` since 740fee73.

| Edit | Verdict |
| --- | --- |
| `test_mapping_shows_a_write_through_a_link_with_an_evicted_dentry` skips the eviction without an overlay. | **Vacuous, repaired.** It looked at the first mount, which is `/dev`, and so never evicted. It now looks at the root, asserts that it evicted, and passes. |
| `test_worker_that_misreads_an_in_place_file_fails_no_task` gives each task its own file. | **Lost a scenario, restored:** `test_first_reader_that_misreads_a_shared_source_fails_no_task` passes. The rest is stricter. |
| `test_use_of_a_tool_keeps_its_version_and_stops_at_most_one_execution`, `test_value_that_changes_in_a_further_job_is_expanded_again` | **Weaker in cost,** to close wrong results: a new hard link repeats one execution on a local disk too, and a changed value takes one more job. Results and counts are exact. |
| `test_backup_is_complete_and_restores_with_and_without_a_bucket` | **Weaker, accepted.** It no longer notices a surplus key. The equality was wrong, because a job's record changes between backups. The restore still shows that nothing is missing. |
| `test_a_copy_is_retried_and_then_fails_transiently` | Slightly weaker: it has no exact number of requests, which aiohttp does not fix. Two faults must pass, and endless ones must fail. |
| In-place files are restored with their mtime, and not hashed at submission. `gs://` is the refused URL. | Decided behaviour. The assertions are the same, or the opposite on purpose. The second accepted message is also a refusal. |
| Three job counts and a released group in WDL, the limit of 56 fetches, the false warning of `is_first`, the restored summaries | Stricter. The deleted WDL test's scenario is `test_no_job_commits_a_value_beside_the_replacement_of_its_source`. |
| The simulator | Audits' outputs are no longer flushed, as in the product, which is harsher. Executions that only hash a source are exempt from the checks of attempts, because they belong to none. |
| Asynchronous backup helpers, the awaited partial file, the supervisor's directories, `rm -r`, the FIFO's removal, stand-in stores, the forced overlay, one message's wording | As strict. |

The same model changed `test_workflow_reads_sources_that_a_sheet_names` from one read of the sheet to exactly two, which is [its own repair](promise-check-objects.md#findings).
It also exempted three tests of the stores' disks from `--with-bucket`, which leaves their default runs as they were.

A further model, which wrote none of them, read those and the later edits up to 8aaadbad.

| Edit | Verdict |
| --- | --- |
| `test_workflow_reads_sources_that_a_sheet_names` expects two reads of the sheet. | As strict. The count is exact, two is the minimum that can agree, and a further job that read the sheet again would still fail it. |
| `bucket=None` in `test_required_cut_waits_for_space_and_says_so` and two tests of drains | As strict by default. With `--with-bucket` they now repeat the default run. A drain with a bucket has its own test, but not for a cancelled job. |
| `test_mapping_shows_a_write_through_a_link_with_an_evicted_dentry` asserts its eviction. | Stricter. |
| `test_recheck_finds_damaged_inputs_and_external_files` passes digests. | As strict. It follows the new signature, keeps the unknown task and changes no assertion. |
| The simulator checks a checkpoint request after its event. | Accepted. The checker records an event's verifications only at its end, so it objected to a correct request. The condition is unchanged. As for publications, the order within one event is not checked. |
| The other edits | They only add tests. |

## The deferred check of checkpoint requests

At 36e8c961, seed 12 failed with "unverified bytes: a store is told to pull". 8aaadbad moved `check_checkpoints` to the end of the event. A model that did not write that change read it.

**The checker was wrong, and invariant 6 held.** The attempt's two results, from different hosts, had agreed at 15.806 s, and it has no inputs. Both of its workers had drained, so its release was withheld.
At 15.883 s one tick ran `release_withheld`, which verified it, and then `checkpoints.run_tick`, which requested its copy. The checker reads state changes only after an event, so it still had the state from before that tick.
A gap after a late inventory was a wrong guess: the checker had both results, and counted the audit as passed, before the tick.

**The deferred check is as strict.** The request leaves only after the event, in the product too, and the checker tests every release of that event against its own record of the audit first.
Both forms were evaluated on every request of seeds 0 to 59, with a seeded bug. They never differed.

| Seeded bug | Seeds that the immediate check fails | Seeds that the deferred check fails |
| --- | --- | --- |
| Checkpoint outputs that await their audit | 42 | The same 42 |
| Checkpoint audited outputs that are not released | 29 | The same 29 |
| Only remove the `is_live` guard from `_take_batch` | 0 | 0 |

The last bug needs a task that is revoked and runs again while it is queued. The 222 scenarios of turnover, the frontier and full disks missed it too.
`test_outdated_queue_entry_does_not_checkpoint_an_unverified_output` now catches it, and it is the mutation `checkpoint-unverified-output`.

Two ranges of 1,500 new seeds, from 7310000 and from 7320000, had one failure each.

| Seed | Verdict |
| --- | --- |
| 7311256, no progress | The simulator was wrong. Stores that should have "space for each output once" got 1 MiB per blob and a byte per task, but repeated edits had grown an output by 3 bytes. It lacked 2 bytes, and the job rightly waited for space. The capacity is now the exact sum of the sizes, without slack. Seeds 0 to 599 pass, and the second range ran with it. A second reading is [below](#changes-after-f5c01c94). |
| 7321051, needless failure | The product is wrong: [one mismatch failed a task](bugs/step-that-never-agrees-is-retried-for-every-sample.md#one-mismatch-failed-a-healthy-task). |

A model that did not write the new capacity in `_draw_stores` read it, and found it as strict: the stores get exactly the bytes that the function's docstring states, and the
former byte of slack per task is gone. No limit, timing or seed changed.

`test_file_that_is_deleted_from_an_unfinished_copy_is_not_missed` hung in some runs: its `find` walked the whole cache, and failed when another part's directory was renamed meanwhile.
It now deletes the file from the part that is being built. One model proposed that and another checked it. The fault and the assertions are the same.

## A store that undid a worker's flipped bit

`test_nodes_with_bad_memory_neither_damage_nor_delete_a_result` committed a damaged object in 3 of 6 runs at 52680e18 and shortly after. Its faulty module flipped the same bit in every node, also in the
store whose only intended fault is to take every object for garbage. When that store directed an upload, a healthy worker reported the mismatch, and the store's own read then undid the damage exactly.
Two nodes with the identical error are outside the fault model, so only the worker flips now. It then passed 8 of 8 runs. The cause was inferred from the code and the logs.

A model that did not write the change accepted it: the assertions, the workload and the garbage fault are the same. It named two things that remain:

- No test has a store that misreads an object. Flipping another bit there would restore that.
- `ObjectWriter.check_object` lets a store's read count without comparing its host with the uploader's. One host would have to damage an upload and then reverse exactly that damage in a read.

## Two assertions that depended on timing

A model that wrote neither change read both.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_host_that_differs_in_one_file_copies_only_its_part` | The only copied tool or library must be `tool`, but need not be written last, because parts are built concurrently. | As strict. |
| `test_lost_output_is_recomputed_and_revoked_if_it_differs` | A first attempt that spans two stamps leaves more than two cached copies. All are corrupted. | `>= 2` for both cases was weaker, so the reproducible case keeps `== 2`. The dated case has no upper bound: counting only the verified digest would fail too, since the failed run had three copies of it. |

## Tests that changed with filters, receipts, actions and open WDL jobs

A model that wrote none of these changes compared each with f5c01c94.

| Tests | Change | Verdict |
| --- | --- | --- |
| `test_bucket.py` | Every PUT without a body was exempt from "conditional and sent once". | Weaker. Now only receipts are exempt. |
| `harness/objects.py`, `faulty_objects.py` | Listings omit receipts, and a store misreads too. | As strict: `has_exactly` catches a receipt without objects. |
| `wdl/test_files.py` | The exact number of jobs became "may append". | Weaker. Now a case appends if and only if it must. |
| `wdl/test_workflows.py` | The test of a failed call lost `blocked_count`. | Weaker, and restored. It is 2, with the placeholder. |
| `wdl/test_task_outputs.py`, the workflow `dynamic` | Bounds of 2 to 4 jobs became "may append". | Accepted. The number of appends depends on timing, and the cases of one job still allow none. |
| `wdl/test_groups.py`, `test_partial_collections.py`, `test_ordering.py` | One list of releases, instead of one for each job. | As strict: a release is final, and no task may follow its complete group. The two deleted upgrade tests had no scenario left in one job. |
| `wdl/test_replaced_values.py`, `cluster/test_sources.py` | The fault need no longer replace the value or fail the run. | Accepted. Each still fails on a mixture of two versions, which is the promise. |
| `wdl/test_companions.py`, `test_continuation.py`, `test_input_versions.py`, `test_command.py` | The same scenarios in one job. | As strict. |
| `test_disks.py` | Only the corrupted blobs that a later backup names must be repaired. | Accepted, since a freed blob cannot be required. But the digest that CI missed was not identified, so that it was a freed one is inferred. |
| `lineage_checks.py` | Different outputs of two faultless hosts justify a failure in a step that never agreed. | Wider, and sound: a host with a wrong output is in `failing_hosts`, so one corrupt execution cannot satisfy it. |
| `faults/checker.py` | An append may be refused after a close or a cancellation. | As strict for jobs without appends. |
| `test_reproducible_tools.py` | Unedited tools with filters, and validation instead of "not empty". | Stricter. |
| `test_variant_calling.py` | Command lines and compressed bytes are not compared with the sequential run's. | Accepted: they hold paths. Every record is compared, also through the index. |
| The stores' tests | Real configurations, and `actions` in a retried record. | As strict. |

## The liveness timeout and transient errors

In seed 1000000075, a `FAILS_ONCE` task failed at least seven times in a row in its only possible domain, in part on a worker that took 70 s each time. The scheduler never waited needlessly, but 120 s passed without a commit.

| Change | Verdict |
| --- | --- |
| Each such injected error restarts the timeout (5c7198cb). | Accepted. P5 begins when faults stop, and this error is a fault. The workload, the seeds and the 120 s are unchanged. A bug that repeated that one attempt for ever would now hang the run, instead of failing this check. |
| At most four such errors for each task | Not used. It passed the 200 fixed seeds of open jobs, but changes the workload, and four slow executions can still exceed the timeout. |
| Adding the longest execution to the timeout | Not used. The seed still failed. |

A model that did not write them read the two corrections to `lineage_checks.py` in [the promise check of open jobs](promise-check-open-jobs.md#findings), and accepted both. The first applies only after a corrupt gate and a real loss.
The second leaves such a failure to `check_omissions`. It also accepted the unknown bytes in `test_companion_that_cannot_be_updated_is_an_error`, since other tests now cover a recognized index.

`test_value_is_not_committed_beside_a_replacement_of_its_source` injected its loss at the first idle report, which the WDL client need not see before it appends. In one run the loss therefore never happened, and the test
said so. It now injects the loss just before the append, with the same assertions. A second reading is [below](#changes-after-f5c01c94).

## Changes after f5c01c94

A model that wrote none of these read each one.

| Change | Verdict |
| --- | --- |
| `test_value_is_not_committed_beside_a_replacement_of_its_source` injects its loss before the append. | As strict, and the loss now always precedes the consumer. But it then listed the workers' directories while executions deleted theirs, which can raise an error. It now tolerates that. |
| The simulator's check for leaks exempts the kept outputs of open jobs. | Unchanged for other jobs, and a kept task must have exactly one reference. **Wider than it looks:** a worker may also hold a superseded output of a kept task. Requiring the committed digest failed seeds 1000000019 and 1000000121. That is the product's rule for every task: such a copy goes with the task's last reference, or first when the disk fills. The check after the job's end still allows no hold, so the exemption stays. |
| The workers of `test_swarm.py` hold the system's tree before their downloads. | As strict: the downloads still start together, and the stall has its own test. |
| Tests tolerate files and processes that vanish, and one sleep became a wait (0baaf6eb). | As strict, except that `test_interruption_leaves_no_process` waits 180 s instead of 10 s. A process that stays still fails it. |
| The simulated stores run the real commands and the real rule for cut space. | Stricter for the stores. A job's end is still checked independently. No second model of the cut space remains. |
| The case `x.vcf.gz.sbi` moved to `test_descriptions.py`, with binary content. | As strict for a real index. |
| No rule finds every [stale description](normalize.md#why-no-rule-covers-the-rest) of a filtered file, or prevents an [offline move](membership.md#offline-moves) of a cut-off majority. | Both accepted: each shows two situations with equal inputs that need different answers. The new refusal of `x.bam.bw` beside a changed `x.bam` does refuse ordinary input. |
