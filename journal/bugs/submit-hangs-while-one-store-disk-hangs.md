# Submissions hung with one disk

A model-run check of the stores and the operator's tools found this. With one of three disks frozen, half of the submissions with
a 5 MiB file never returned.

## The requests to that store

**Cause.** Blob requests have no timeout while the store answers probes, which need no disk.

**Fix.** A store fails its blob requests, new or in progress, once it knows that its disk fails or hangs: after 10 s for the
records, or 30 s for a blob write. Covering only the requests without a timeout left 5 of 14 submissions hanging; covering the
chunks of uploads too left between 1 and 6.

## The requests to the healthy stores

**Wrong guesses.** A request to the frozen store had been missed, or an `unlink` blocked its event loop. A dump of the clients' asyncio tasks in
four runs showed that all 13 hanging submissions waited for `CopyBlobs` on a *healthy* store.

**Cause.** After its upload to the frozen store had failed, the client still told the second store to copy the file from the others. The third
lacked it and the frozen one was "slow", so the second waited 120 s for that read. A server answers one read of a connection at a time, and
time in the queue did not count. So every other read between those stores waited too, even of files that the third store had.

**Fix.**
- `CopyBlobs` never waits for a slow store, because its sender has the bytes. After a failed upload, the client sends them at once.
- A read that has queued for its timeout, behind a read that has taken as long, fails as slow, and the reader turns to another source. That holds on workers too.
- The same mistake was in `FindMissingBlobs`, whose missing timeout stopped a healthy store's repairs, and in the last step of a streamed upload.

**Rejected unbuilt.** A store whose writes hang could refuse reads. But a long flush looks the same, and that store may have the only copy.

A publication had [the same wait](publication-waits-for-one-hanging-store.md).

**Cost.** One timer for each queued read; not measured. In three runs all 42 submissions ended within 14 s, of which 10 s are the detection of the hang.

**Tests.** In `tests/cluster/test_store_stalls.py`, and `test_read_does_not_queue_behind_reads_that_wait_for_a_hanging_disk` in `tests/unit/net/test_blobs.py`.
In two further runs, submissions of 80 MiB or with `--reuse`, restores, backups and exports that began with the freeze all succeeded within 24 s.
