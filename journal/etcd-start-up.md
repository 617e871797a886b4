# Starting etcd on disks that may be old or empty

This describes the procedure up to db27b0b, which could lose results. [cold-start.md](cold-start.md) replaces its cold start; the joins
and the stalls remain.

Figures are from a shared, noisy 32-core machine with a load average of 5 to 90, and etcd 3.4.16 unless stated.

## The problem

Raft assumes that a member never forgets. `test_unsupervised_etcd_loses_writes_when_a_member_returns_with_an_old_disk`
shows what happens otherwise: A and B acknowledge a write while C is down, B's disk is rolled back, B and C elect a leader,
and the write is gone. No member can tell that its disk is old.

While the others have a quorum the remedy is standard: remove the member, add an empty learner, promote it. The hard case is a
start with no quorum. It needs every store, because the absent one may hold the only intact copy.

## Options without a quorum

| Option | Result |
| --- | --- |
| Start a pair that includes the greatest log; if it stalls, try the other pair | The starting design, measured earlier at 5-21 s. Not built. A crash during a join leaves members that disagree about the membership, so every pair can stall. With five stores of which two are joining, only three vote, and a started triple contains a quorum without the greatest log. |
| `--force-new-cluster` on the greatest log | Rejected after reading etcd's `bootstrap.go`: it discards the entries after the commit index on disk. That index is written after the acknowledgement, and later still on a follower. etcd 3.6.6 also lists a fix for its handling of learners. We guessed that 3.4.16 panics on a log with learners; in one trial it did not. |
| Append the removal of the other members to the greatest log, and mark everything as committed | Chosen. It is what `--force-new-cluster` does, without the truncation. Raft would commit the same entries if it elected that member. |
| Also restart in place when all logs are equal | Not built. It would save about a second on a clean restart, and leave the recovery path exercised only in emergencies. |

So the first start, a clean restart, a power loss and the override all take one path: one member starts, and the others join it.
The price is a dependency on the WAL format, which comparing logs needs in any case. Stores serve nothing until a majority
votes, which avoids the lost writes of one-member clusters in 3.4.16. A store keeps its previous directory until its new
member has flushed the log, so a second outage during a recovery finds as many copies as the first.

A learner's log is never chosen, because a cluster whose only member does not vote cannot start. A recovery raises the term,
by much more under the override, so that an excluded store's log cannot win a later comparison.

## Three stalls of about 6 s

etcd's internal request timeout is 5 s plus two election timeouts. We hit it three times.

| Symptom | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| Slow first start | Raft silently drops a membership change that overlaps another | Resend after 0.3 s, and add no learner while another exists | 7.3 s | 1.7-2.8 s |
| A surviving store had no quorum long after the election | 3.4 has one read-index request in flight. If the leader dies with it, every linearizable read on that member waits. Resending does not help. | After a late read, add a deletion of an absent key to reads for 7 s, which orders them through the log | 6.5 s | 0.6-1.4 s |
| Slow joins once the log had over 5,000 entries | A member serves once it has applied an entry of its own. We infer that the snapshot it receives already covers that entry. | Restart the learner's process once, after the snapshot is installed | 6.6 s per join | 2.1-2.9 s for the store's whole restart |

The third appeared only because the benchmark restarts stores after its other measurements. Tests on fresh clusters never send a snapshot, so one test now forces it.

At `--log-level=warn`, 3.4.16 logs a line for every gateway request. An idle member used 7.7% of a core with 50 ms heartbeats and
`GOMAXPROCS=4`, and 3.2-3.7% with 100 ms and 2; we did not separate the two changes.

## Evidence

- `run_random_restarts` with seeds 100-111 and 12 rounds each, on 3 and 5 stores under write load: kill any subset, replace a
  minority's disks with old or empty ones, and kill any subset again during the start. No acknowledged batch was lost and every round recovered.
- The store tests pass on 3.4.16, 3.5.16 and 3.5.30. No 3.6 build was available.
- These runs kill processes, so unflushed writes survive. One test writes a torn record instead.
- Seeded bugs: choosing the least log, and not waiting for an absent store, each fail `test_stores_wait_for_the_only_current_disk`.
