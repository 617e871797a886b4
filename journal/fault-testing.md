# Fault tests on real processes

The [simulator](simulator.md) models the sink, the network and the disks, so it says nothing about etcd, TLS, `fsync` or
the asyncio shells. `tests/faults` runs the commands of the deployment guide, applies faults under load, and judges only
what clients sent and received.

## Design

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| What is checked? | A history with the start and end time of every submit, cancel, read and export. | The final ledger alone. It cannot show a retraction, an early release or an answer from a minority. |
| How? | A job's commits are a set that only grows, so a read must contain every read that ended before it began. | A search for a linearization, which such a set does not need. |
| How are links cut? | One unnamed network namespace per node and client, with nftables dropping packets at the receiver. | A TCP proxy, whose kernel would acknowledge packets and hide the keepalive timeouts. |
| How is a client killed? | By SIGKILL after its n-th frame or rename. | After a random delay, which would mostly hit the interpreter's start-up. |

Every fourth job has an audit that takes a day, and is cancelled later. Any commit below that task is an early release.

## Bugs found

No history broke P1 to P4.

| Bug | Found by | Fix |
| --- | --- | --- |
| Two owners of one job reached the stores and workers but not each other. Neither looked dead, and the job stalled for as long as the link was cut (over 180 s). | A one-way cut between schedulers | After 20 heartbeats, the lower name takes the other's partitions of that job. Ownership moves in one direction, so it cannot oscillate. The whole test now takes 16 s. |
| A draining worker waited out the audit delays of cancelled jobs. | Drain under load | Drop held results when their partition is forgotten. |
| A scheduler's greeting that named a store restarted the scheduler that received it. | Invalid frames | Close that connection. |
| A store with a full disk logged nothing if no commit succeeded elsewhere, because only the repair logged. | Full disks on two stores, on 2 cores | Log the refused write. |
| A fenced commit was counted nowhere. | Writing the test of a paused scheduler | The store counts and logs it. |

The simulator cannot find the first one: its faults always stop, and P5 then holds. These tests also demand progress
during a fault.

## Wrong guesses about the tests

- **Small jobs exercise several schedulers.** The compiler gave each one partition. The first complete passes, and both
  runs below, therefore had no edge between schedulers. Forcing three partitions exposed the first bug at once.
- **A filled disk stays full.** A worker deletes blobs, and a store frees space when etcd restarts, so the jobs
  continued. A thread now takes whatever is freed.
- **A traceback from uvloop is noise.** Once, in a test with pauses, uvloop logged a write to a closed TLS connection, and the
  log check exempted that message on any node. The first guess at its cause, a reset by etcd, was wrong: uvloop drops such
  writes. When `create_connection` is cancelled, uvloop closes the socket without telling its TLS layer. If a store is paused
  just after its ClientHello, etcd's reply and the request's timeout arrive together, and the layer writes its answer to the
  closed socket. The window is one iteration of the loop; cancelling a request at each of its first 12 iterations, with a
  pause of 0.1 s, hit it in 3 of 3 runs. The etcd client now shields the handshake (0 of 5 runs), and nothing is exempt.
- **A log holds only JSON.** The check ignored other lines, such as a thread's traceback. They now fail the test.

## Long executions without long tests

To show that an execution survives an outage, a test must know that it is the same execution afterwards.

| Option | Verdict |
| --- | --- |
| Tasks that sleep, and a limit on the makespan | Asserts a speed. Left to `benchmarks/interruptions.py`. |
| The report's `execution_count` | Dies with the scheduler. It showed 0 extra executions when all 24 running ones were repeated. |
| Commands that poll for a file | A confined command sees the file only through a mount, whose fingerprint it would change. |
| Commands that sleep until SIGUSR1 (chosen) | The test finds each execution's process, checks that it is alive after the recovery, and releases only those. A duplicate can then never finish the job. |

Two first drafts passed on the faulty scheduler. In the drain test, speculative consumers had already fetched every output;
they now also wait for a task that fits only the new workers. And a lost published output was read from the sink for its
direct consumer; it was recomputed only as the ancestor of another lost output.

Flipping one bit in each field of a worker's reports confirmed wrong results for `task_id` and wrong sizes for `size`. It
also found that a flipped `attempt_id` stalled the job.

## Seeded bugs

`python -m experiments.mutations.run_fault_tests` applies each to the production code. `test_checker.py` also has a
history for each of the checker's 20 kinds of violation.

| Bug | What failed, with jobs of one partition |
| --- | --- |
| Release on an attempt's own audit | The alarm of the input check; P2 and P3 |
| Release without its own audit | The same alarm; P3 and P5 |
| Pass every audit | P1, a corrupt attempt committed; P2, wrong digests and files |
| Audit on the same worker | An internal error of the scheduler; P5 |
| Acknowledge on one store | A job is acknowledged although two stores cannot write blobs. The test that cuts the stores' own ports had stopped catching this, because the records now need those ports too. |
| Commit without the transaction's conditions | A timeout; when etcd evaluated the conditions, P3 with commits replaced and repeated |
| Skip a store's catch-up | A timeout after every disk had been replaced |

## Runs on separate machines

16 one-core virtual machines with a round trip of 2 ms or more over tunnels, so the times are noisy: 3 stores, 3
schedulers, 8 workers of 8 slots, and 2 machines with 2 clients each. The commands of `docs/deployment.md` worked as
written; the systemd units and the Slurm script were not used. All tasks were synthetic. A power loss discarded unflushed writes.

| Run | Faults | Jobs | Commits | Exported files | Violations |
| --- | --- | --- | --- | --- | --- |
| 5fafb3b, 11 minutes | Power loss of each store, of a scheduler, of a worker, of all stores, of all schedulers, and twice of the whole cluster. One two-way and two one-way partitions of 25 to 30 s. A worker paused for 215 s. A store destroyed and replaced, then another switched off for the final reads. | 859 | 160,894 | 48,550 | 0 |
| 88c66de, 6 minutes | 29 at random, about 5 s apart: 13 power losses (one store, all stores or all workers), 9 one-way partitions, 3 paused schedulers, 4 periods of 5% packet loss | 219 | 102,336 | 30,592 | 0 |

Under that load, failed audits produce stale results all the time. So a worker was also paused for 200 s during a job of
1,500 tasks without any. The job finished without it. When it resumed, the count of refused results rose by 16, and the
next job used it again.

In the first run, a client on the majority's side saw these intervals without a new commit in either of its two jobs:

| Fault | Interval |
| --- | --- |
| Any single node, or a minority cut off | Under 2.5 s |
| Power loss of all schedulers for 4 s | 5.3 s |
| Power loss of all stores or all nodes for 4 to 9 s | 20 to 22 s |
| None that began then | Four of 2.8 to 3.7 s. At three, stores logged a lost quorum. The cause is unknown; their cores were 66% to 88% busy. |

Most of the time after a restart was the stores' check of their blobs, which went through about 400 retained jobs one at a time. For the same
reason, the replacement store needed 113 s for about 24,000 blobs. Stores now check several jobs at once; that has not been
measured on separate machines.

## Cost

`pytest tests/faults --numprocesses 8 --dist worksteal` took 113 s on a shared 32-core machine with a load average near 80.

## The rules in 0.5.0

### The tests of each failure

| Failure | Response | On real processes | In the simulator |
| --- | --- | --- | --- |
| A worker is lost or slow | Its executions are duplicated, and the first result counts. | `test_jobs_finish_without_one_node_of_each_role`, `test_executions_of_a_straggler_are_reissued` | `test_executions_of_a_vanished_worker_are_reissued` |
| Every worker is cut off | Executions continue, and are reported afterwards. | `tests/faults/test_interruptions.py` | `test_outage_of_every_worker_repeats_no_execution` |
| A worker restarts | Its [cache survives](../docs/files.md#restarts-and-damage). Its running executions are repeated, and so are its uncommitted results if their scheduler is replaced first. | `tests/faults/test_interruptions.py` | `test_restart_of_every_node_recomputes_no_verified_output` |
| A program or a mount is upgraded on some hosts, or on all | The job continues on its [pinned version](../docs/tools.md#one-version-per-job). | `tests/faults/test_pinned_versions.py`, `tests/faults/test_mounts.py` |
| One machine fails tasks, misreports outputs, lacks a mount or cannot serve its outputs | Its executions are [repeated in another domain](../docs/commands.md#resources-and-failures), and use no retry. | `tests/faults/test_machine_faults.py` | `test_job_succeeds_although_every_worker_of_one_host_is_damaged` |
| A paused worker resumes | Results that a duplicate has supplied meanwhile are refused and counted in `forerun_stale_results_total`. It receives work again. | `test_paused_worker_is_refused_and_rejoins` | `test_paused_worker_wakes_and_its_correct_result_is_refused`, `test_late_error_of_a_duplicated_execution_changes_nothing`, `test_forgotten_worker_returns_and_is_used_again` |
| Workers join or drain | Jobs continue, and a [draining](../docs/deployment.md#add-and-drain-workers) worker hands over its outputs. | `test_workers_join_and_drain`, `test_drain_of_every_worker_keeps_verified_outputs_in_the_stores` | `test_draining_worker_finishes_its_executions_and_takes_no_more` |
| A worker keeps corrupting outputs | The task is retried on another pair, and the worker is [quarantined](../docs/speculation.md#workers-that-corrupt-outputs). | `test_corrupting_worker_is_blamed_and_quarantined` | `test_corrupting_worker_is_quarantined` |
| A worker's cached file is corrupted | The digest check discards that copy, and another is fetched. | `test_blobs_rot_on_workers_under_load` | |
| Workers are replaced continually | [Checkpoints](../docs/files.md#checkpoints) keep the job advancing, if a task and its audit fit a worker's lifetime. | `test_drain_of_every_worker_keeps_verified_outputs_in_the_stores` | `test_job_finishes_under_continual_turnover` |
| Every copy of an output is lost or unreachable | A committed output is read from the sink. Any other is [awaited, then recomputed](../docs/files.md#lost-outputs), and rolled back with its descendants if it differs. | `test_night_survives_the_loss_of_every_disk_three_times` | `test_loss_of_an_unverified_output_supersedes_its_attempt`, `test_lost_outputs_are_recomputed_without_a_second_commit` |
| A worker's disk is full | The execution is reissued, and uses none of the task's retries. If [no held output can leave](../docs/files.md#disk-budget), the task fails until `retry`. | `test_full_disks_on_every_worker_use_no_retries` | |
| A scheduler is lost or cut off | Another [takes its partitions](../docs/architecture.md#partitions-and-failover) and adopts the uncommitted work. | `test_jobs_finish_without_one_node_of_each_role`, `test_node_cannot_send_to_one_role` | `test_owner_that_reaches_no_workers_yields`, `test_output_that_a_replaced_owner_announces_is_refused` |
| A paused scheduler resumes | Its commits are refused and counted in `forerun_store_fenced_appends_total`. | `test_paused_scheduler_is_fenced_and_rejoins` | `test_paused_scheduler_wakes_and_its_commit_is_fenced` |
| Every scheduler is down | Clients can still submit and read. Jobs resume when one returns. | `test_sink_serves_clients_without_any_scheduler` | |
| A minority of stores is down, etcd's leader included | The others continue. | `test_jobs_finish_without_one_node_of_each_role`, `test_overlapping_random_faults_on_five_stores` | |
| A store restarts, with any disk | It acknowledges nothing until it has [caught up](../docs/sink.md#restarts), and [repairs](../docs/storage.md#repair) corrupt files. | `test_store_returns_with_a_damaged_disk`, `test_stores_wait_for_the_only_current_disk`, `test_crashes_during_a_join`, `test_random_restarts_under_load` | |
| Store disks stall, and a minority crashes or keeps hanging | The stores that never restarted resume by themselves. | `tests/cluster/test_store_stalls.py` | |
| Stores start with the wrong disks, or none | They wait, or set a diverging copy aside. Running jobs continue from the history that the stores start. | `tests/cluster/test_store_histories.py`, `tests/faults/test_history_changes.py` | |
| A store's disk is full | It [acknowledges no blobs](../docs/retention.md#full-disks), but serves reads and deletions, and catches up when it has space. | `test_jobs_can_be_read_cancelled_saved_and_deleted_without_a_free_byte`, `test_jobs_finish_with_full_disks_on_a_store_and_a_worker`, `test_jobs_outlast_full_disks_on_a_majority_of_stores` | |
| The network is partitioned, in one direction or both | The side with a majority of stores continues if it has a scheduler and two workers. The other commits and acknowledges nothing. | `test_minority_with_the_leader_acknowledges_nothing_and_the_majority_continues`, `test_minority_with_every_scheduler_and_worker_commits_nothing` | `test_minority_computes_but_never_commits` |
| No majority of stores is available | Workers compute until a partition has 200,000 verified, uncommitted tasks. Requests fail after about 10 s. | `test_nothing_is_acknowledged_without_a_majority_of_stores`, `test_operator_override` | `test_outage_of_the_sink_discards_no_work` |
| The whole cluster stops | Jobs resume from their committed results. | `test_jobs_resume_after_the_whole_cluster_is_killed`, `test_torn_writes_on_every_store` | |
| A task fails or hangs on unverified inputs | Its error is held until they are verified or rolled back, and uses no retry. | `test_rollback_kills_a_hung_consumer_and_errors_on_corrupt_inputs_use_no_retries` | `test_errors_on_unverified_inputs_use_no_retries`, `test_audit_preempts_tasks_that_hang_on_its_corrupted_output` |
| A task keeps failing, or never agrees with its audit | It gets a diagnosis after [its attempts](../docs/commands.md#resources-and-failures), or 64 failed audits of a synthetic task. Independent tasks finish. | `test_failure_in_a_pipeline_fails_one_sample_and_the_others_finish`, `test_timestamp_in_an_output_is_diagnosed_and_removing_it_fixes_the_task` | `test_failed_audit_ends_in_a_rerun_or_a_diagnosis`, `test_failed_task_blocks_only_its_descendants_until_the_retry` |
| A client dies | A submission or cancellation is recorded completely or not at all. An export leaves only complete files. Each can be repeated. | `test_client_dies_at_each_step_of_submit_and_cancel`, `test_client_dies_repeatedly_during_an_export` | |
| A frame is malformed or too large | Only that connection closes. | `test_invalid_frames_close_only_their_connection` | |

### The tests of each promise

| Promise | Violations that the history checker detects | Specific tests |
| --- | --- | --- |
| P1 | A result is visible before its audit or without its inputs; has one worker as its own auditor; comes from a corrupted attempt; or is missing from a later read. A file is exported without its commit, or is missing. | `test_rollback_reaches_every_descendant_and_nothing_else`, `test_rollback_completes_when_an_owner_dies_before_its_messages_arrive`, `test_store_returns_with_a_damaged_disk` |
| P2 | A digest or an exported file differs from a sequential evaluation. A job succeeds with an uncommitted task. | `test_results_equal_a_sequential_run_despite_a_corrupt_index_and_a_killed_worker`, `test_matching_results_from_other_inputs_are_rolled_back` |
| P3 | A task has two commit records, or two reads disagree on it. A job commits or changes state after its end. | `test_task_commits_once_in_any_order_of_two_attempts`, `test_paused_worker_is_refused_and_rejoins`, `test_fences` |
| P4 | A recorded job or append becomes unknown. A client gets an answer, or a scheduler commits, without a majority. | `test_nothing_is_acknowledged_without_a_majority_of_stores`, `test_etcd_quorum_is_not_enough_without_a_majority_for_blobs` |
| P5 | A recorded job neither succeeds nor is cancelled by a client. | Every fault test and every seed |
