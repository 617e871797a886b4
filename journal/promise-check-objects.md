# The promise check of the bucket, sources and expiry

A model that wrote none of it checked the bucket, sources, `s3://` exports and backups, expiry and segment streams. It listed what the manual promises, read the code for
windows, and aimed faults at those. All runs used real processes and SeaweedFS 4.18, on one machine with a load of 60 to 120 on 32 cores.

## Findings

Each has a test that failed before its repair, in `tests/cluster/test_s3_faults.py` unless another is named.

| Promise | Window | Repair |
| --- | --- | --- |
| A source that returns wrong bytes changes no result. | **Wrong result.** The client read an object once for a WDL `read_string`. One flipped bit made `NA12878` into `NA13878`, and both executions agreed on it. One 503 or dropped connection ended the run. | The client reads until two reads agree, at most four times, and repeats a failed request. |
| A late upload changes nothing. | A ledger is the one exported key whose content changes. A late PUT of a partial ledger replaced the complete one. | A ledger is always a multipart upload, whose requests have no effect after its end. `If-Match` on a PUT was not used, because servers gained it at different times. |
| `restore --job` takes the last intact backup. | One damaged read of an index selected an older backup. One of a ledger made `verify` fail. | Both are compared with the digest in the object's metadata, and read again. |
| `status` warns of a lost object. | Never, if a job's whole prefix was gone and the leader had restarted, or if the job that wrote a shared object had been deleted. | The sweeper also takes owners from the index: `test_wiped_prefix_is_reported_after_a_restart_even_if_its_job_is_gone`. |

The first three have one cause: every check assumed a digest that is known beforehand, and these objects have none. The first is in code that only the client runs, where nothing is audited.

## Windows that were closed

| Suspicion | Why it holds |
| --- | --- |
| A job that is restored into a new cluster gets its old key, so its old names count. | Revisions start from the clock, in microseconds. Only read, not run. |
| The sweeper reads the logs of a job that has just been deleted, finds them empty, and deletes shared results. | That read raises an error, and the vote reads the records again. Only read. |
| A log is read in pages, and a short page hides later names. | Pages are limited by count alone, and the loop ends only on a short one. Only read. |
| A cancelled epoch appends after `retry`. | A retry releases every partition, and a claim needs the next epoch. Only read. |
| Reuse across cold starts loses objects with its first job. | Three nights of `panel`, each reusing the last, with `cluster down` between them. The first expired and the second was deleted. The third exported a correct ledger and files. |
| Expiry breaks a ledger, or a later restore. | A task with 6,000 files, reused twice: the ledger was unchanged. Expiry and `restore --number`, twice in a row, brought every file back. |
| An outage of the source ends a reuse. | After 75 s, the task was still reused, and no worker was blamed. |
| An outage of the bucket costs retries or ends a follower. | 100 s, with new workers that needed a stored input and a cut: no recomputation, and both ended 4 s after it. |
| A restarting server answers 404 for a while. | SeaweedFS was killed twice and paused for 70 s under two jobs. No task failed or was recomputed. |
| Keys and encodings | Spaces, `+`, `%20`, `?#&`, a final space, `Content-Encoding: gzip`, empty and multipart objects were all read exactly. |
| A decryptor writes to a buffer that was lent again. | It is killed and awaited first, and the hash covers the bytes that are written. Only read. |

The manual's commands ran as written: `panel` with 8 samples from a bucket to a bucket, 433 tasks, with no violation in its ledger.

## Recorded histories

Three clients submitted, reused, followed, cancelled, retried, deleted, backed up and restored random jobs, while three more raced on one job id and another ran workflows. Nodes had their own network
namespaces, and reached the bucket through the fault proxy. A checker that imports nothing from forerun compared the record with a sequential evaluation.

| Seed | Faults for | Faults, and those of the bucket | Jobs | Requests to the bucket | Violations | Objects after deleting every job |
| --- | --- | --- | --- | --- | --- | --- |
| 4101 | 120 s | 19, 5 | 24 | 1,760 | 0 | 0 |
| 4102 | 240 s | 40, 17 | 39 | 8,145 | 0 | 0 |
| 4103 | 240 s | 41, 13 | 28 | 11,840 | 0 | 0 |
| 4104 | 240 s | 28, 10 | 35 | 8,747 | 1 | 0 |

In seed 4104, a failed job left four reused, unpublished tasks verified but uncommitted. Only blocked tasks needed them, and three workers had just been killed.
[The design](durable-frontier.md#failures) allows that, but the manual did not say so, and now does. Why their copy failed was not traced. The checker still expects every such task to commit.

The checker first objected to five refusals of `delete` beside a `retry`, whose wording had changed. Its list of messages was updated. No log, recorded reply or local backup had a key or a signature.

`pytest tests/faults --with-bucket` passed 208 of 222 cases. Six failed because the source tree was edited during the run, and pass on an unchanged one. Eight count files or free space on the stores'
disks, so their three tests now ask for a cluster without a bucket. `test_drained_workers_leave_checkpoints_in_the_bucket` has the drain with one.

## A silent server

While the server accepted connections and answered nothing, `status` did not name it within 70 s. A store knew only of requests that had ended, and a listing ends after three timeouts of 60 s.
Now a pending listing, HEAD or deletion counts as a problem after 10 s, the time for which a failure counts. The sweeper lists continuously while a job runs, so no probe is needed.
Shorter timeouts were rejected, because they would fail requests to a slow server. The test is `test_status_names_a_server_that_accepts_connections_and_never_answers`.

## What remains

- An abandoned submission's objects stay if a majority of stores restarts before the sweep, as the manual says. Another history might name them, and no record of this one can rule that out.
  A [receipt in the bucket](bucket.md#abandoned-submissions-and-lost-histories) has since closed that.
- SeaweedFS stores `a\b` under the key `a/b`. The export succeeds, and `verify` reports a missing and an extra file.
- Exporting another job to a used prefix has the ledger's window for every file. The manual asks for one directory per job.
- Not run: another server than SeaweedFS, TLS to the bucket, temporary credentials, several machines, and faults aimed at segment streams beyond their own tests.
