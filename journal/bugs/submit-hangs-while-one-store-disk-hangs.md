# Submissions hung with one disk

A model-run check of the stores and the operator's tools found this. With one of three disks frozen, half of the submissions with
a 5 MiB file never returned.

**Cause.** Blob requests have no timeout while the store answers probes, which need no disk.

**Fix.** A store fails its blob requests, new or in progress, once it knows that its disk fails or hangs: after 10 s for the
records, or 30 s for a blob write. Covering only the requests without a timeout left 5 of 14 submissions hanging; covering the
chunks of uploads too left 1 of 14. The cost was not measured.

**Test.** In `tests/cluster/test_store_stalls.py`.

**Still open.** A later run of the same case, at 3501c8b, again left 1 of 14 submissions hanging after 135 s. Which request waits has not been found.
