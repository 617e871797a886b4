# Merging the versions of the membership

## The problem

[The first design](membership.md) had one writer, `authority.json`, and let the greatest version win. A model-run check of the operator's commands showed that the file is a second record, which lags
the stores when it comes from a backup and leads them after an interruption:

- A command from a backup signed without any store's answer, and its version [undid a revocation](bugs/second-authority-copy-undoes-revocation.md).
- `renew` wrote [a version that no majority had](bugs/renew-spreads-an-unconfirmed-move.md) to the nodes' files, or [one that was outdated](bugs/renew-from-a-backup-cuts-off-a-moved-store.md).

## Options

Only the last was built. The others were rejected by the counterexamples given, none of which was run.

| Option | Why not |
| --- | --- |
| Read a majority's record before signing, and keep "the greatest wins" | An interrupted change from one copy reaches one store. A command from another copy reads the other two, signs the same version, and returns. The hashes then decide, and the returned change can lose. |
| Stores accept only the successor of their record | The same history leaves one store on a branch that the others never accept. A store that missed two versions needs the whole chain, and an offline change from a backup has no valid predecessor. |
| Paxos on the record: reserve a version at a majority, then sign | It orders the online changes. An offline change has no majority, so one from a backup is either ignored or undoes what the backup lacks. |
| Merge: keep every version that no other contains, and take the latest change of each node and user | Built |

Our first guess was the second option, because it looked smallest. Offline changes decided it: they need a merge in any design, and with a merge nothing else is needed.

## The rules

- **A record is a set of signed versions.** A version is dropped only if another has the same or a later change of every node and every revoked user. Without a fork the set has one member, and the next command's version replaces
  the whole set. Revocations therefore only accumulate. Any process can merge, because it signs nothing.
- **A version is the time in microseconds,** or its predecessor plus 1 if that is greater. With counters, an offline `revoke` from a backup had a lower version than the certificate that it should revoke, and an offline move
  lost to an earlier one. A wrong clock can cause only that, and only for an offline change from an outdated file.
- **Nothing is signed before a majority has saved what the command knows, and the command knows what they have.** `_save_membership` is that one step, for reading and for writing.
- **`authority.json` has a confirmed and a pending record.** Only the confirmed one enters other files. The pending one is kept so that the next command completes an interrupted change, which could otherwise wait on one store
  and surface at any time.
- **`renew` and `add-user` try that step, and use the confirmed record if it fails.** They must work before the first start, and after the stores' certificates have expired. They say so.

At first a scheduler's removal had no version of its own, to avoid a new format, and counted with that of its record. We judged it harmless that an offline change from a backup then repeats the removal. A model-run check
showed that removing and adding one name is how a scheduler moves, and that [the jobs then hang](bugs/offline-change-repeats-scheduler-removal.md).

## Offline changes

The first entry shows that no packet separates a machine that is off from one behind a partition. It drew the wrong conclusion, that the command must proceed in both cases. It can ask:
[the operator names each silent store](bugs/offline-move-of-a-cut-off-majority-forks.md), as for `recover --without`. If that statement is wrong, the old stores set their own writes aside.

| How `status` learns of such a copy | Why not |
| --- | --- |
| The old process keeps running and reports it | Its exit is documented, and its machine is about to be retired. |
| A table of the replicated records | It needs a new command to clear it. |
| The old store sends its records and blobs | They may not fit, and the transfer needs its own recovery. |
| A note in `set-aside/` of a majority of stores | Built. The operator deletes it like any copy, and it stops the bucket's collection of earlier generations like one. |

## Cost

`membership` and `signed-membership` have version 2, and read version 1. A change takes one more round trip to the stores. `renew` and `add-user` now connect to the stores, and take up to about 13 s longer if no address replies, by their timeouts.
Peers with different records both send theirs after a handshake, instead of one. No job's path changed.

## Checks

`test_every_order_of_every_three_changes_on_any_branches_gives_one_record_with_all_of_them` merges all 720 histories of three changes in every order. The interplay with the stores' start-up and `recover` is tested on real processes,
and is not model-checked.
