# Each deletion of another job made an append upload its files again

**Found by.** A model-run check of the operator's tools. With an upload of 10 s and a deletion every 3 s, the append never returned.

**Cause.** The client took any refusal of an unchanged job for an upload that the stores had given up.

**Fix.** It asks a store whether the upload is closed.

**Cost.** One request after such a refusal.

**Test.** `test_append_keeps_its_upload_when_another_job_is_deleted` in `tests/cluster/test_damaged_objects.py`.
