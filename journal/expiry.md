# Deleting a job's files and keeping its ledger

## Problem

Thirty nights are 120 TB, while their ledgers must stay for years. The only deletion removed both, one job at a time. A job of 500 small commands has 836 bytes
a command without its files, measured as the size of its backup.

## Options

A store deletes by directory, and a job's log and files share two of them.

| Option | For | Against |
| --- | --- | --- |
| Replace the job with a copy of its logs, as a restore does | No new way to delete | The copy needs space, and a full disk is when this is wanted. |
| Separate directories for files | One removal | The stored jobs of earlier releases would need the next option anyway. |
| **A flag in the job's record** | One command, ordered like any other. A store that was down sees it. | A store deletes single blobs. |

The functions that list a job's references omit its files once the flag is set. So repair, the scrub, backups and the bucket's sweeper all follow from one place.
A store deletes the references without the flag, less those with it. That is never an unknown blob, nor a result that happens to equal a blob of the log.
It does so before it repairs the job, because the repair may need the space.

## Races

- A job that is deleted and submitted again has the same submission directory. A slow store could delete the new job's inputs for the old one's flag. So it
  revokes its acknowledgements, as before any deletion, and then checks that the flagged job still exists.
- The command names the job's key and run. A job that is retried or replaced between the selection and the deletion stays.
- It advances the deletion revision, which makes a concurrent `--reuse` check the objects that it shares again.
- A backup that loses a file to a concurrent expiry failed with status 3. It now saves the job again, without its files.

## Choices

Age counts from the last commit, so a job that was retried yesterday is young. Failed jobs expire too, or their cuts would stay for ever.

`--reuse` of such a job is refused, although its inline outputs could serve: a night that silently runs in full is worse than an error. A WDL run ignores its own expired jobs.

For a restore, a job with files extends the same job without them. An earlier backup therefore brings the files back, and a later one never removes them.

Outputs of up to 4 KiB are part of the commit records and stay. A small blob in a pack takes space until half of that pack is deleted. So this is no secure erasure.
