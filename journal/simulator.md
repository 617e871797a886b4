# A deterministic simulator for the state machines

The scheduler and worker state machines had never run, and their hardest cases (a rollback during a failover, an
output lost between verification and commit) need timings that real processes rarely produce. `tests/simulation` runs
them in simulated time from one seed.

```
python -m tests.simulation 0 --count 100000 --processes 10   # a range of seeds
python -m tests.simulation 1234 --trace                      # replay one, printing every frame and fault
python -m experiments.mutations.run                          # deliberate bugs, one at a time
```

A seed names a run only for one commit: any change to the messages changes the later random draws.

## What is real and what is a model

`Scheduler`, `WorkerSlots`, the job compiler, the encoding of frames and the stores' decisions on jobs and cuts are the production code. The asyncio shells,
the network, replication and the executor with its blob cache are models. The sink is one linearizable state with outages,
slow and lost replies, and requests that outlive their sender. So the simulator says nothing about etcd, quorums, fsync
or TLS, and its P4 check covers only the scheduler's side: nothing counts as committed that the sink does not hold.

### The stores' decisions

The model of the stores used to restate their rules, so a mistake in the real ones could not fail a seed.

| Decision | In the simulator | Why |
| --- | --- | --- |
| Accepting an entry, fencing by run and epoch, claims, pins, submitting, appending, closing, cancelling, retrying, and the end of a job | `store/commands.py`, on real record tables | The commands already had no clock and no I/O. A `Transaction` over a dictionary was all that they needed. |
| Admitting a cut | `store/cut_shares.py` | Split from `CutSpace`, which keeps the measurements, reservations and clock. The rule takes the usage and the time as arguments. |
| Incarnations and generations | Absent: every acknowledgement is current | They order a commit against one store's deletions and restarts, and the model has no single stores. |
| Whether a result fits | One comparison | `DiskSpace` interleaves measuring the disk with evicting checkpoints, so separating them is a redesign. |
| Collecting freed and unlisted blobs | Deleted at the earliest moment allowed | That is the worst case for a scheduler. The real deletion reads stored lists and waits at a fence, in coroutines. |
| Worker records, heartbeats | Dictionaries | The real ones add only limits and the fencing of late requests. |

With the real commands, seeds 0 to 149 sent exactly the same frames as before (equal checksums and end times). The model's rule for the end of a job stays as an independent check:
a job succeeds if all its tasks have committed, whereas the store looks for failed and blocked ones.

The copies had drifted in two places:

- The model let a job stop counting among the holders of cuts at its first refusal. That is the first version of the rule, which [filled the disk](cut-space.md) and was replaced in the store by a wait of 30 s.
- The model pinned nothing of a proposal in which one file only asked for its pin. The store pins the other files. No scheduler sends such a proposal.

## How it checks

After every event, the checker reads which tasks changed state and compares that with attempts that each carry their
full ancestor set. Equal bytes do not say which attempt a consumer used, and a timeout withdraws an execution without a
message, so frames alone cannot decide whether a rollback was exact. Those reads, and the leak checks, are the only use
of internal state, and are all in `internals.py`. Records come from the `explain` request.

The checks run in both directions. A missed rollback fails, and so does one without a cause; an early release fails,
and so does a late one. A task may fail only after its retries on verified inputs. A run without faults may have no
takeover or recomputation. When the faults stop, every job must finish and every node must hold nothing.

Three choices made small jobs reach rare states:

- Each seed uses a few kinds of fault and of task, so that those meet often.
- Half of the seeds shrink limits such as the batch size to 1 to 4.
- In half of the seeds the schedulers do not see a success until their reference counts are checked. Otherwise
  dropping the partition hides every leak.

1,800 seeds reached all but 22 of the 2,766 statements of the state machines. The unit tests supply events that no
correct node causes, such as a wrong input digest.

## Bugs found

No run broke P1 to P4. Every bug was one of liveness, a leak or lost time. A rate counts the failing seeds that were
traced to the bug in one batch, so it is a lower bound.

| Bug | Check | Rate | Fix |
| --- | --- | --- | --- |
| An output lost between verification and commit was logged with an empty source list, which the next epoch took for an inline output. Its consumers were reissued forever. | P5 | 3 in 12,000 | Never empty a list that a log entry shares. |
| Tasks that hung on a corrupted input filled every slot that the input's audit needed. | P5 | 3 in 9,000 | Preemption, below. |
| A recall took back the starved audit before it could preempt, toward an idle worker that the retry avoided. | P5 | First at seed 75,078 | Recall only toward a worker that placement accepts, and preempt in the same tick. Each fix alone passed the seed. |
| A task that fitted only two workers waited out the quarantine of one: up to 6 hours. | P5 | 1 in 2,000 | Use the quarantined worker, with a hard bound on mismatches. |
| A paused scheduler's executions kept their slots after its partitions were taken over. | Leak | First at seed 2,993 | The new owner sends its epoch to every worker. |
| A report that held only the start of a cancelled execution was never sent, so a drain never ended. | Leak | 3 in 2,000 | Flush when an execution is dropped. |
| The blobs of a result that arrived after its task was released stayed until the job ended. | Leak | 3 in 2,000 | Release them at once. |
| So did the blobs of a held audit that a revocation dropped. | Leak | 2 in 2,000 | Report that result; it is refused and released. |
| A slow primary was never reissued if its audit had no delay: 50 s for two tasks of 0.5 s. | Scenario | Always | Record when the audit ends. |
| Partitions with nothing running tied at zero usage, so slots were shared by partition and not by job. A small job got a third of the slots instead of half. | Scenario | Always | Count the next attempt in the usage. |

### Preemption

Superseded by [preemption.md](preemption.md).

"The throttle never holds back an audit" is not enough: an audit that is reissued after its worker dies finds the slots
already taken. These options were weighed; only the last was built.

| Option | Why not |
| --- | --- |
| A timeout on speculative executions | Kills hour-long tasks whose input's audit is running and takes an hour too. |
| Reserve a slot for audits | Costs a slot on every worker all night, and a large audit needs more than one. |
| Preempt when any queued execution waits | A queue behind long tasks is routine on a saturated cluster. |
| Preempt for a starved audit | Chosen. |

An audit is starved if its attempt has an output and verified inputs, and its partition has started nothing for 5 s.
It goes to the head of a worker's queue. Once a second, each scheduler then rolls back its youngest speculative attempt
on that worker, and that task stops speculating. 25,000 seeds had 21 preemptions. 5,000 seeds altered so that three
tasks in four hang on bad input, at a 30% failure rate, had 190 and all finished.

## The long run

Seeds 100,000 to 199,999 at commit `fc1499f`: no failure. They held 3,163,233 attempts, 1,728,511 commits, 639,549
failed audits, 574,935 rolled-back descendants, 499,637 faults, 39,372 takeovers, 3,932 fenced appends, 348,742 stale
results, 57,541 recomputations and 142 preemptions, in 201 simulated hours. The run took 775 s in 10 processes on a
shared, noisy machine. An earlier run from seed 0 found two of the bugs above and was stopped for their fixes. The
test suite runs seeds 0 to 599.

## Deliberate bugs

`experiments/mutations` applies each bug alone to a copy and runs seeds from 0. The 600 seeds of the test suite caught
the first 25, in the table. Of the present 62, those seeds or a scenario catch 61; `adopt-logged-supersession` needs seed 607.

| Mutation | First failing seed | Check |
| --- | --- | --- |
| `skip-audited-descendant` | 4 | rollback missed |
| `release-on-own-audit` | 2 | needless rollback |
| `release-without-own-audit` | 2 | P1 |
| `record-only-direct-inputs` | 2 | record |
| `tag-only-last-input` | 4 | tag |
| `tag-keeps-verified-hubs` | 4 | tag |
| `unbounded-tag` | 4 | IndexError in _accept_results |
| `pass-every-audit` | 0 | P1 |
| `accept-superseded-attempt` | 2 | stale result |
| `accept-old-epoch-messages` | 325 | needless rollback |
| `reuse-attempt-numbers` | 5 | attempt number |
| `announce-before-commit` | 2 | P4 |
| `confirm-fenced-append` | 99 | P1 |
| `drop-epoch-fence` | 130 | P4 |
| `snapshot-supersedes-everything` | 92 | needless rollback |
| `audit-on-same-worker` | 1 | audit placement |
| `audit-on-same-host` | 12 | audit placement |
| `count-speculative-errors` | 12 | needless failure |
| `omit-published-output` | 2 | published output |
| `trust-recomputed-output` | 151 | dispatch |
| `forget-held-audits` | 13 | P5 |
| `skip-resubscription` | 20 | P5 |
| `never-report-consumed` | 1 | leak |
| `ignore-memory` | 4 | capacity |
| `revoke-in-every-job` | 33 | P5 |

`release-on-own-audit` shows first as a needless rollback, because the scheduler's own check of input digests refuses
the release. `unbounded-tag` crashes the scheduler's tag histogram. `drop-epoch-fence` altered the sink model
when these figures were taken. It now removes the real fence from `store/commands.py`.

## Wrong guesses about the simulator

- **Faults would overlap the jobs.** Most jobs ended before a takeover's timeout, so the mutation that accepts an old
  epoch's messages survived 600 seeds. A fifth of the seeds now have slow jobs, and one fault leaves a replaced owner
  working.
- **A task cannot both fail and have a failed ancestor.** It can, if it fails while speculating for a reason that has
  nothing to do with its unverified inputs. The summaries count it once, as failed, and the check now demands that.
- **Asking a random scheduler about ended jobs is prompt.** With most schedulers paused for good, 2 of 25,000 runs
  asked only those for 30 s. Workers, and the model, now ask in turn.

## Review of the corrected checks

Every check that changed after its first version was read again against the promises.

| Change | Verdict |
| --- | --- |
| A failed task may have a failed ancestor | As strict: the failure still needs a cause of its own, and the summaries must match exactly. |
| A used retry counts as progress | As strict, because a task may use at most 300 in one epoch. |
| A partition's record ends at an earlier epoch | As strict: those attempts are committed, and P1 still checks the full ancestry. |
| A dead scheduler's connections expire before the leak check | Weaker in random runs. `test_takeover_frees_the_slots_of_a_paused_owner` covers the bug that it would hide. |
| Preemption is a cause of a rollback | Too weak: one slow audit excused such rollbacks for the rest of the run. They are now accepted only in a tick or with a `Preempt` message. |

The minimum numbers of mismatches before a failure were 8 and 32. They are now the documented 12 and 64.

## Known gaps

- Failed fetches and full disks use no retries by design. If they never stop (a firewall in front of the workers'
  blob ports, disks that stay more than 90% full), the task is reissued without end. The simulator's faults
  always stop.
- A paused scheduler's executions of a cancelled job run until they end or the scheduler wakes.

## The durable frontier

Invariant 17 went into the checker before its mechanism existed. After every entry, each committed output with an uncommitted consumer must be inline in its row, or in blobs that the stores hold and an entry lists.
The check uses only the job's graph and the model of the stores. Three additions to the model give it something to find:

- A *stamped* command gives equal bytes in the two executions of an attempt, and new bytes in every other execution. No restored clock can reproduce it.
- The stores are finite and may copy slowly. They refuse cuts by the rules of `store/cut_shares.py`, and delete a freed blob at once.
- At any moment, any set of workers restarts with empty disks, and the stores may lose every checkpoint.

At 2a12099, with the first and the last addition, 637 of seeds 0 to 999 broke the invariant. With that check off, 13 failed the check of P5. In the two whose messages we read, a job still failed after `retry`.

The checker follows revocations in both directions, as it does rollbacks. A verified attempt may be revoked only after a failed recomputation, with an input, or because its output can never fit the stores.
No descendant may outlive it, in memory or in the log. Nothing may be recomputed once an entry that commits it has been sent.

A reused result that the plan calls unneeded commits without its bytes. The checker does not read that flag: it lets any reused row do so, and fails when a consumer of one is launched.

Seeds 0 to 1,499 on the first version of the new code, and 0 to 799 and 1,000 to 1,899 at later commits, found no bug in it. They found a hang in another change: a partition without commands never learned the pinned trees that its reuse plan expected.
The other failures, 130 in the first run, were the checker's own. It did not know that a restored row is live before its remote inputs are, or that a replaced owner can read a later owner's rows.

**What the seeds missed.** An output was [recomputed between the decision to commit and its entry](bugs/irrevocable-output-is-recomputed.md). Simulated workers could read the stores during an outage, which hid the window. They no longer can.

**A stamp beside a corrupting host.** With two hosts, of which one corrupts every output, a stamped task fails as one that never agrees: each host has reported several outputs for equal inputs, so neither can be blamed.
The checker counts such a host as a witness of the failure. An unstamped task waits for a third domain instead.

### Seeded mistakes

| Mistake | Mutation | First caught by |
| --- | --- | --- |
| A synthetic output is exempt from the cut. | `exempt-synthetic-output-from-cut` | Seed 0, durable frontier |
| An entry splits a chain. | `split-commit-across-entries`, `plan-cut-for-whole-segment` | Seeds 61 and 1, P5 |
| Stores free a blob when its consumers are verified. | `free-cut-when-consumers-are-verified` | Seed 5, durable frontier |
| Only published tasks are roots. | `only-published-tasks-are-roots` | `test_root_commits_after_a_bounded_wait_for_the_rest_of_its_segment` |
| A revocable output is evicted without a copy. | `evict-revocable-output-without-copy` | Seed 32, needless rollback |
| Commits wait for published results. | `commit-only-with-published-results` | `test_undisturbed_night_copies_only_its_cuts_and_frees_them_at_their_consumers_commits` |

A split chain shows as a stall and not as lost data, because each entry computes its own cut and the stores refuse one whose blobs they lack. Two of the mistakes cost only time or work, so no random seed fails for them.

Two further mutations were tried and dropped, because another guard makes each nearly harmless: sending `Consumed` while an entry is in flight, and keeping the durability of a superseded output.
Three that changed deferrals or the old publication check went with that code.

All 78 mutations of the present catalog were caught: 61 by a seed below 200, and 17 by a scenario. They ran in several batches while the code was changing, not at one commit.
