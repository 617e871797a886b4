# Cold starts with generations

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
| Must the holder of the newest copy found the generation? | No. With a full disk it would block the others, so a store whose start failed ranks last and only supplies its copy. |
| Does a promise always bind? | No. An old disk can hold a promise from an interrupted start that is above the running generation, and its store could never rejoin. The promise is void once a majority runs the lower one. |
| Where do revisions continue? | From the newest copy's, or from the time in microseconds if that is greater. The clock matters only for a new sink or after most disks are lost, when workers may still hold blobs under old job keys. |
| How is etcd's 6 s stall after a snapshot detected without reading its files? | The leader promotes a learner only once it has caught up. A promoted member that does not serve within 0.3 s is restarted once. |

## The exhaustive check

`tests/unit/store/startup_model.py` runs the real decision functions against modelled disks and etcd clusters. Every store starts down, so
a minority of old, empty or damaged disks needs no fault. It checks that no acknowledged write is lost, that no generation is founded twice,
that no running voter is removed, and that every state can reach one in which all stores serve.

| Stores | Faults | Writes | Mode | States |
| --- | --- | --- | --- | --- |
| 3 | 1 | 1 | Bad disks | 159,755 |
| 3 | 1 | 1 | `recover` excludes every store that is down | 51,078 |
| 3 | 2 | 1 | Bad disks; 16 minutes of CPU, so not in the test suite | 7,274,642 |
| 5 | 0 | 2 | Bad disks; the test suite runs it with 1 write | 143,031 |

A fault is a crash of one store or of all at any step, a start that fails, or a rival proposal.

Five stores with one fault did not finish: the search was stopped after 27 minutes of CPU, with no violation of safety so far. Crashes on five
stores are therefore covered only by the test on real processes, at each step but not in each interleaving.

It finds each of ten seeded bugs, two of which are the reproduced faults: a generation that no majority promised, and a majority of etcd's
voters in place of the configured stores.

Two seeded bugs survived at first. "A promise binds for ever" survived because the model let a serving majority time out and start cold, which
the real stores never do; the model was wrong. "An abandoned learner is never removed" survives because every store in the model returns and
replaces its own learner, so a plain unit test covers it.

The first model did not terminate. Treating the stores as interchangeable let each believe that it won the tie, so rival proposals were free and
generations unbounded. A rival now costs a fault.

The model reads all reports at one instant, has no network partitions, and trusts Raft. `tests/cluster/test_store_damage.py` covers the real
processes: it damages every kind of file on a minority, and kills stores after each of twelve steps of a recovery.
