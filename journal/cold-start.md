# Cold starts with generations

[forked-histories.md](forked-histories.md) supersedes two rules below: that the greatest generation wins, and that every store must take part.
The state counts are those of 903259a.

## The problem

The procedure in [etcd-start-up.md](etcd-start-up.md) ranked disks by the last term in etcd's WAL, and a recovery raised the term on one
disk before any other store knew. Two interrupted recoveries, an empty disk and the return of the old one then lost a finished job.
Random restarts had never produced that sequence.

## The design

A generation is a ballot, as in Paxos. The proposer flushes nothing until every store supports it and a majority has flushed the promise.
Any later cold start hears from every store, and a minority of lost promises leaves at least one, so it picks a greater number.

| Question | Answer, and why |
| --- | --- |
| Start all members at once, or one and then learners? | One, then learners. It is the path that a restart needs anyway, and a cluster of one elects itself at once. The stores are ready about 0.6 s after the proposal. The other was not built. |
| Must the holder of the newest copy start the generation? | No. With a full disk it would block the others, so a store whose start failed ranks last and only supplies its copy. |
| May the stores' etcd versions differ? | They could not: a generation that 3.5 started refuses members with 3.4, whose failed joins then ranked them last for ever. One store with 3.5 and two with 3.4 were still not ready after 50 s. The proposer now has the least version, and always one that a majority can join. They are ready in 3 s. |
| Does a promise always bind? | No. An old disk can hold a promise from an interrupted start that is above the running generation, and its store could never rejoin. The promise is void once a majority runs the lower one. |
| Where do revisions continue? | From the newest copy's, or from the time in microseconds if that is greater. The clock matters only for a new sink or after most disks are lost, when workers may still hold blobs under old job keys. |
| How is etcd's 6 s stall after a snapshot detected without reading its files? | The leader promotes a learner only once it has caught up. A promoted member that does not serve within 0.3 s is restarted once. |

## The exhaustive check

`tests/unit/store/startup_model.py` runs the real decision functions against modelled disks and etcd clusters. Every store starts down, so
a minority of old, empty or damaged disks needs no fault. It checks that no acknowledged write is lost, that no generation is founded twice,
that no running voter is removed, and that every state can reach one in which all stores serve.

`python -m tests.unit.store.startup_search STORES FAULTS WRITES [OPTIONS] --processes 4` found no violation within these bounds:

| Stores | Faults | Writes | Options | States | CPU time |
| --- | --- | --- | --- | --- | --- |
| 3 | 1 | 1 | | 4,119 | 3 s |
| 3 | 1 | 1 | `--exclusion` | 4,578 | 3 s |
| 3 | 2 | 1 | | 181,477 | 98 s |
| 5 | 1 | 1 | | 137,448 | 92 s |
| 5 | 1 | 2 | | 331,771 | 208 s |
| 5 | 1 | 1 | `--stale-promise 3` | 359,697 | 241 s |
| 5 | 1 | 1 | `--exclusion` | 601,338 | 518 s |

A fault is a crash of one store or of all at any step, a start that fails, or a rival proposal. With `--exclusion`, `recover` excludes every
store that is down and no disk fails. Any number of stores may act on outdated reports. The test suite runs the first two rows, and five
stores with one fault or with two writes.

### Making five stores finish

The first search needed 159,755 states for the first row and 7,274,642 for the third, and did not finish five stores with a fault.

| Reduction | Why it is sound | First row |
| --- | --- | --- |
| A bad disk has no content of its own, ended proposals have no id, and the fault count is not part of a state | Each inspection may find any copy, which only adds behaviours. Ids are never reused. States are visited with the most faults left first. | 95,939 |
| Try every order of rival proposers | Not a reduction: their order had depended on the order in which the search met them | 110,378 |
| After the last fault, merge the copies and promises that an intact, started store outranks. Once every store is up and a generation has a quorum, renumber it and forget the earlier ones. | That store takes part in every later cold start. The search asserts that the quorum then lasts. | 34,156 |

A test that compares the search with and without the last row found both of our mistakes: the order of rivals, and a bad disk that is
inspected again after a refused join.

We guessed that the bad disks caused the growth. A count by kind of fault, with intact disks, gave 4,563 states for a power loss, 19,408 for a
rival and over 168,000 for one crash. When a proposer dies, each store that had already decided to join it withdraws one later proposal, and every
withdrawn proposal leaves delayed decisions of its own. Five stores finished only if one store at a time could delay a decision
(2,450,885 states). Without that bound the search was stopped at 28 million states. Two more steps removed the bound:

| Reduction | Why it is sound | First row | Five stores |
| --- | --- | --- | --- |
| A store collects every decision that it could have made since its last step, and selects one when it acts | Nobody can observe when a decision was made. Recovery must succeed without outdated decisions. A test requires the same observable states as with explicit delays. | 24,167 | Still growing at 441,442 |
| After the last fault, once every store is stopped, make all copies equal and renumber the generations. Replace the joins that must fail by letting a proposer withdraw at any time. | The reports can no longer change, so the real decision function is asked once which copy wins, who may propose and which generation. A state is merged only if that copy has every acknowledged write and the generation is new. | 4,119 | 137,448 |

We expected the first to suffice. A count of the partial search under projections showed why not: ignoring the options left 59% of the states,
the promises 39%, and the copies 19%. These factors multiply in every withdrawn round. The second step explores the rounds once, as a cycle.

It needed one correction to the model. A refused join now restores the store's report, as `StartPlanner` does. Before, the model inspected the
disk again, which the stores never do there.

Its first version was wrong twice, and the tests caught both. It computed the next generation itself, which hid two seeded bugs. And a store whose
outdated promise it dropped did not collect its new options, which lost 10 states. The comparison with the unreduced search is exact for stopped
and converging states. For the states between them, whose generations have other numbers, it compares only phases and steps.

The count depends neither on the hash seed nor on the number of processes, which a test checks.

### What it finds

It finds each of ten seeded bugs, two of which are the reproduced faults: a generation that no majority promised, and a majority of etcd's
voters in place of the configured stores.

Two seeded bugs survived at first. "A promise binds for ever" survived because the model let a serving majority time out and start cold, which
the real stores never do; the model was wrong. "An abandoned learner is never removed" survives because every store in the model returns and
replaces its own learner, so a plain unit test covers it.

The first model did not terminate. Treating the stores as interchangeable let each believe that it won the tie, so rival proposals were free and
generations unbounded. A rival now costs a fault.

The model reads all reports at one instant, has no network partitions, and trusts Raft. `tests/cluster/test_store_damage.py` covers the real
processes: it damages every kind of file on a minority, and kills stores after each of twelve steps of a recovery.

## The rules in 0.5.0

### Restarts

A store assumes that its disk may be old, empty or damaged, so its etcd member never resumes its previous identity.

| Situation | What happens |
| --- | --- |
| The other stores have a quorum | They replace the old member with a learner, which votes once it has caught up. The store copies the durable records, verifies them and applies the later commands. Only then does it replace its record file. |
| No quorum, and every store answers | A cold start. All members stop, and one store proposes a generation. Every store must support it, and a majority must flush that promise. The proposer then starts a new etcd cluster from the copy that contains the others, and they join. |
| No quorum, and a majority is *current* | A cold start among the stores that answer. A store is current if its process has caught up since it started, and its disk still holds its last flush. |
| No quorum, no current majority, and a store does not answer | The others wait for it and name it: it may hold the only copy of an acknowledged write. |
| A majority of disks is empty or damaged | The stores wait for those disks or for `recover`, also with `--bootstrap`. |
| The copies have forked | The branch that a majority is on continues, and the other copies are set aside. An ancestor of both branches counts for neither. Without such a majority, or a current one, the stores wait for `recover`. |
| No store has records | With `--bootstrap` they create an empty sink. Without it they wait. `--bootstrap` has no effect if any store has records, even damaged ones. |

The same procedure runs if etcd exits, or has no quorum for about 15 s although the other stores answer. A slow member keeps running while no cold start could replace its vote.

A store without a quorum counts as not answering once its disk has hung for 10 s. A restarted store does not join a mere minority
while another store is absent, because it may have left that generation with the absent ones.

A new generation may come from old disks, so each scheduler then adopts the workers' executions as after a crash. Workers order
generations by their first revision, a time, and drop a partition's executions only if its epoch was lost. If a slow clock gave a lost generation the greater number,
the scheduler confirms its own with the stores.
