# The fence between deletions and commits

## The problem

A store acknowledges that it holds a write's blobs, and a command commits the write later, perhaps minutes later. The store must not delete one of those blobs in between, or a committed
blob would be on fewer than a majority. Up to 9b454f4a a store registered a new incarnation before every deletion, which voided all of its acknowledgements ([commit-and-collection.md](commit-and-collection.md)).
That was cheap while only deleted jobs were collected. Since jobs free cuts, a store deletes every 2 s, and no write that took longer could commit.
See [bugs/freed-cuts-void-slow-commits.md](bugs/freed-cuts-void-slow-commits.md) and [bugs/large-submission-loops-beside-freed-cuts.md](bugs/large-submission-loops-beside-freed-cuts.md).

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| One incarnation for each bucket | A job frees cuts from the bucket to which its next commit adds others, so its own commits would still be voided. |
| Record the deleted digests, and let each command carry its own | A command could have 400,000 digests, which every store would check. |
| Hash digests into a fixed number of fences | A large commit touches all of them. |
| Delete a cut only 15 s after its last acknowledgement, and revoke older ones | Full stores would wait 15 s for each generation of cuts, and slower stores would starve again. |
| Revoke single acknowledgements | A store never learns that a submission's has committed, so deleting a job with 4,096 appends would leave 4,096 records for each store. |
| **List the acknowledgements in memory, and let the log's compare-and-swap end them** | Chosen. Freeing a cut needs no command at all. |

An entry's acknowledgement is for one partition and one log index. Once that index is taken, by any entry, it can never commit. The store already reads the logs to find the freed cuts,
so it knows which of its acknowledgements are still open.

## The mechanism

An acknowledgement is an incarnation and a sequence number. `PendingAcknowledgements` lists it by *scope*, which is a job's result bucket with its retained bucket, a submission bucket,
or a staging bucket. `RevokeAcknowledgements` raises one number for a store and a scope, and a command is refused if its sequence number is not above that.

| Deletion | What it does about an open acknowledgement that covers the blob |
| --- | --- |
| A freed cut | It keeps the blob until the next pass. |
| A freed cut in a restored job's staging bucket | It revokes those of a `restore` that would replace the job. |
| A blob that no log lists, on a full store | It revokes that one and the job's earlier ones. It cannot wait, because an abandoned write may hold the space that its replacement needs. |
| The files of an expired job, or a submission bucket | It revokes those of that submission bucket. |
| The result or retained bucket of a job that is deleted or final | Nothing: no command can add an entry to that job. |

A submission had a second fence of the same kind: any job's deletion outdated its `deletion_revision`. That number now counts only for the submission's own id, where it keeps
a delayed request from restoring a deleted job. A submission that shares objects names the jobs that have them, and the command checks that those still have their files.
Other objects need no fence, since their names are never used twice. Checkpoints have no acknowledgements, but [needed an epoch](bugs/replaced-owner-drops-successors-checkpoint.md).

## Why nothing committed is lost

Let a command commit blob B with the acknowledgement A of this store, and let the store delete B. The claim is that no record needs B then. These rules hold:

1. A write is listed before it looks up or writes a blob.
2. A deletion locks the bucket, and a write waits for the lock of every bucket whose blobs count as present for it. The deletion of a whole bucket is skipped instead if a write has used it since the fence.
3. A store registers a new incarnation before its first deletion, repair or acknowledgement after a restart.
4. Reads of the records are linearizable.

| Case | Argument |
| --- | --- |
| A is from an earlier incarnation | It committed before the registration, so every read of this incarnation shows the record. If the disk is empty or old, the repair restores B before the store acknowledges anything. |
| A was listed after the deletion looked at the list | The lock was already held, so the write looked B up after the deletion, and wrote it again. |
| A was listed before, and B is a freed cut | The deletion uses the logs up to some lengths. If A's index is below them, they include its entry, so a later entry has freed B. Otherwise A is still listed, and B stays. Only reads that are no later than this one have shortened the list. |
| A was listed before, in any other deletion | A was revoked, or its index was taken, before the deletion read the records. So those show the record. |

A command that commits without this store's acknowledgement has a majority elsewhere. The repair then fetches B, and waits for the lock too, so that it never counts a blob that is being deleted.
No step depends on a clock. A repeated or late revocation can only raise the number, and has no effect in a later incarnation.

## The check

`tests/unit/store/fence_model.py` runs the real coordinator, commands, replica, repair, collector and fence of one store, on a disk and records in memory. Each access is a step with a random delay,
commands are repeated late, and the timeouts that only save work are 0. After every step, the store must hold each needed blob that was committed with its acknowledgement. The search is random, not exhaustive.
The 13 scenarios include a cut that is retained again, a digest of two jobs, a seal, a deleted job that is submitted or restored again, a restart, and an empty or old disk.
CI runs 100 orders of each; `FENCE_SEED_COUNT=3000` passed too.

The model finds each of these seeded bugs, and CI checks that it does:

| Seeded bug | Scenarios |
| --- | --- |
| A freed cut is deleted although a write covers it; a write is forgotten one index early; a write is listed at its end | A cut is retained again |
| A revoked write is forgotten | The same, beside a revocation |
| No lock | The same; unlogged blobs are committed, with or without this store |
| No revocation | Unlogged blobs are committed; a seal; a deleted or expired job is submitted or restored |
| The staging bucket's revocations are ignored | A restore replaces a job that has freed its cut |
| A restart keeps the incarnation | A restart during a commit or a submission; an empty or old disk |

**A wrong guess.** The first version forgot a write once it was revoked. But it may have committed just before, after the freeing had read the logs, and its cut was then deleted.
Writing the third case above showed that, and it became the seeded bug in the second row. The argument also showed that a write did not wait for the lock of the submission or staging bucket in which it found a blob.
That gap was older, and was not reproduced.

## Cost

A store keeps the digests of each write until its repair has read the entry, normally for 2 s. Each deleted job leaves one record of its id, and one for each store until that restarts.
A command reads one more record for each acknowledgement. The two new tables, `revocations` and `job-deletions`, start empty, so earlier records open unchanged. Commands are never stored.

The revocation for an unlogged blob also voids the job's earlier open writes, and a write that has replaced the abandoned one at its index. That happens once for each abandoned write, on a full store.
