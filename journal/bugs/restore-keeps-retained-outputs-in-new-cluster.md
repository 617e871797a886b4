# A restored job never freed its retained outputs

**Found by** a model-run test of the fix that introduced [retained outputs](checkpoints-store-restart-fails-job.md). It was never released.

**How it showed.** A running job was restored into a new cluster and succeeded there. Its 60 MB of retained outputs stayed on every store.

**Cause.** `restore` uploaded every blob into the submission bucket, which lasts until the job is deleted. The retained bucket is named by the job's key, which does not exist before the upload.

**Fix.** `restore` uploads them into a *staging bucket*: the retained bucket of key 0. Repair links them into the job's own, and both go when the job succeeds. An abandoned staging bucket
expires with its submission bucket. The creation of the job does not cover that upload, so `restore` verifies it afterwards. Uploading only after the creation was rejected unbuilt: the stores would report lost blobs meanwhile.

**Cost.** Retained files of up to 1 MiB take space twice until the job succeeds. Not measured.

**Test.** The last part of `tests/faults/test_retained_outputs.py`.
