# Changing the membership of a running cluster

[membership-merging.md](membership-merging.md) replaced two rules of this entry: that the greatest version wins, and that silence means a stopped store.

## The problem

The stores and schedulers were a list in four JSON files. A new address needed an edit of `authority.json`, new files on every machine and a full stop of about 20 s.
The handshake compared the lists of stores and refused a peer with another one, which prevented two majorities and also every rolling change.

## Where the record lives

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| A table of the replicated records, changed by a command | It gives compare-and-swap. But a store needs the addresses before it has a quorum or any records, so a second copy in a file is needed anyway. A record can be flushed, applied or durable, and the fence would have to pick one. `recover` and old disks can roll it back, and with it a revocation. Nothing could change during an outage. |
| etcd's own membership | It is discarded at each [cold start](cold-start.md), and does not decide durability. |
| Joint consensus, or two versions with the store vacant in between | Not needed; see below. |
| A record that the CA signs, whose greatest version wins | Any process may relay it, a client too, and no old disk can undo it. The price is that a change needs `authority.json`, which a new etcd certificate needs anyway. |

`authority.json` is the only writer. A command first connects to the stores, so a file from a backup continues from their version. Two copies that sign one version
at the same time are ordered by their hashes, and the loser's command fails if it notices. A command that has already returned can still lose to a copy that
reached no store before it signed.

## How it travels

The first plan closed every connection after a change and let the handshakes spread it. That makes every worker reconnect to every scheduler, and fails transfers in progress.
Instead the greeting has the record's rank, and a process sends a newer record on each of its connections **before any other frame**. So whoever hears from a process knows at least what it knew.
The frame starts with 0xc1, which MessagePack never uses, and is looked for only after the decoder has failed. Other frames pay nothing.

## Why one step suffices

The names of the stores are fixed, so a move is a restart, perhaps with an empty disk, whose old process may still run. We expected to need a separate fence, and found that the
start-up rules already have one: a new process has made no promise and is not current, so it joins or starts a generation only after a majority of the *other* stores has answered it.
By answering they have adopted the record, and have closed their links to the old address. The old process and the uninformed stores are then a minority.
A store that forgets the record by a restart is a new process too, and must ask again. So saving the record matters for finding the peers, not for safety.

Four cases needed a rule:

| Case | Rule |
| --- | --- |
| The old machine restarts, has saved the record, and believes that it is at the new address. It could take the learner that etcd admits for its successor. | A store is admitted only if the process that answers at its address has the caller's random id. Proposals were already read only from that address. |
| A store moves away and back while its first process is cut off. That process would claim to be current, and lack what the second one acknowledged. | A member has the version of its last move, and a process exits when its own entry changes. |
| Two stores move in quick succession with copies of their disks, and start cold with the third, while the two old processes still form a majority. | A move needs a majority that serves without that store. `--offline` is the operator's statement that no old process runs. |
| The record has reached one store, the successor starts, and `recover --without` excludes the other, which still serves with the old process. | `store.json` is written only after a majority has saved the record. `cluster renew` after an interrupted move writes it earlier, and leaves this case to the operator. |

The moved store's old etcd member stays a voter until its successor is admitted, as after a crash. Adding the successor first would keep three copies throughout, but needs a fourth name in every majority.

## Offline moves

`--offline` refused only if a store answered a request for its status within 1 s. A paused or overloaded store therefore counted as stopped, and the command succeeded beside a
process under `SIGSTOP`. It now refuses while any store's address accepts a TCP connection, which the kernel does for a process in any state. A local cluster looks at its
processes instead, because a port that another program has taken is a reason to move a store.

What remains is a majority of stores that runs, but is cut off from the operator and from every node with the new record. Their successors start from copies of their disks, and both sides commit.
The old side exits at its first contact with the new record, and what it alone committed is only on its disks. With a minority moved, this also needs `recover --without`.

No rule can prevent that and still allow the move. Compare a site that is switched off, whose disks were copied, with one that runs behind a partition, whose disks were copied.
The command and the new stores receive the same packets and read the same bytes in both. The first is what `--offline` is for, so they must proceed in both.

| Option | Why not |
| --- | --- |
| Require every old address to refuse the connection | A machine that is off or has a new address refuses nothing, so the ordinary case could never move. |
| A majority of the old stores saves the record first | That is the move without `--offline`. |
| The command locks each data directory and writes the record into it | It fences the directory that it is given, which may be a copy. |
| A store marks its directory at a clean stop, and only marked directories may move | A crash or a power loss leaves no mark, and needs an override that makes the same statement. An old copy has the mark too. |
| Old stores hold a lease from the authority | Safety would depend on a clock, and the cluster on the operator's machine. |

So it is a [known issue](bugs/offline-move-of-a-cut-off-majority-forks.md), like the operator's statement in `recover`.

## Finding the cluster with an old file

A worker dials only schedulers, and a client mostly stores, and all of either may have been replaced. So a worker without a scheduler connects to the stores, and a client without a store to the schedulers.
A client's saved record is keyed by the path of its connection file, because a copy of a local cluster's directory has the same cluster id.

## Measurements

[The gaps between commits](../docs/performance.md#other-figures) are 0.2 to 0.3 s for a move, and 1.2 to 1.4 s for the removal of a scheduler from a job of a million tasks.
A removed scheduler's partitions are claimed at once, without the failure detector. On a machine with a load of 15 to 50, and 32 slots, the worst of two runs was 1.5 s, for a move of the leader.
A move to an empty disk was not timed.

One run of the benchmark showed gaps of 13 s without any change, and of 25 s during one: in the default order, a partition runs a whole level before any chain ends. The job now has the order `groups`.

## Tests

`tests/faults/test_membership.py` records histories while every scheduler and store is replaced, while an isolated leader is moved, across an interrupted move that splits the stores two against two,
and under random faults on five stores. Five seeded bugs each fail one of them: no check of the process id, no version of a member, no precondition of a move, a cold start without the absent store, and no discovery by workers.
The second survived at first: the paused process found the intermediate version in its socket. The test now hands it only the result of both moves.

The exhaustive model of the start-up has no second process of one name, so the argument above is not model-checked.

## The rules in 0.5.0

### A moved store

A [moved store](../docs/membership.md) is a restarted one whose old process may still run. A store asks only the addresses in its membership record for flushes and reports, and admits only the process that answers there.
The new process needs a majority of the others to join, and by answering it they have adopted the record.
