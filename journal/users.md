# Users, roles and revocation

## The problem

Every copy of `client.json` could delete any job, nothing recorded who had, and a leaked key needed a new cluster.

## Decisions

The alternatives were not built.

| Question | Answer, and why |
| --- | --- |
| Is the role in the certificate, or in a table on the stores? | In the certificate. Schedulers and stores without a quorum can then check it, and `add-user` needs no running cluster. A change of role is a revocation and a new file. |
| Where is the list of revocations? | In the signed [membership record](membership.md). In the stores' records, an old majority of disks or `recover` would undo it, and `recover` itself is requested when they cannot be read. |
| Revoke serial numbers, or names? | Names. Each renewal issues another certificate, and earlier releases kept no serial numbers. A certificate has the membership's version at its issue, and a revocation covers all before its own version. So a name can get a new key and keep its jobs, and no clock is involved. |
| Close a revoked user's connections? | No. A closed connection looks like an outage, which clients retry for 10 s or for ever. Each request is checked instead, which is one dictionary lookup, and the handlers in progress are cancelled. The client's repetition gets the reason. |
| What does a request allow that declares no user role? | `Role.CLIENT` now admits only admins. Every registration that was written before the roles, or forgets them, fails closed. |
| Who is the user of an earlier `client.json`? | The admin `client`, with version 0. Revoking it rewrites the directory's own file, because `cluster up` and `--cluster DIR` use that. |
| Where is the owner checked? | By a linearizable read before the command, from the stored job or its tombstone. A key's submitter never changes, and a key that does not exist yet is refused, so nothing can change in between. Admins skip the read. |
| Where are actions kept? | In the job's record, which reports and backups already carry, and in one permanent table, which has deletions and recoveries too. One command wraps cancel, retry and delete, and logs only if the job changed, so repeated requests leave one entry. |
| How is `recover` recorded, when nothing can be written? | Each store that received it writes it once it serves, and the request's id removes the duplicates. It is lost if all of them stop before that. |

`delete --older-than` ignored `InvalidInputError` for jobs that vanished meanwhile. A refusal is one too, so a reader would have deleted nothing and exited 0, and a
submitter's dry run would have listed everybody's jobs. The client now asks a store who it is, and selects the jobs first.

## Limits

Nodes share one key for each role, and those cannot be revoked: that would cut off every node until its file is copied, and etcd has keys of its own.
A node that starts with an empty disk and an old file accepts a revoked user until its first peer connects. A store serves no job before that.
An upload stream of a revoked user runs to its end, but the request that would install the file is refused.
