# A restored job filled the stores with a second copy of its retained outputs

**Found by** a model-run test of the operator's tools. It was never released.

**How it showed.** A running job with 300 retained files of 1.04 MB was restored onto disks like those on which it had succeeded. They filled, and its last result waited for ever.

**Cause.** `restore` uploads retained outputs to a staging directory, because the job has no key yet. The repair copied each packed one into the job's own directory, and both stay until the job succeeds.

**Fix.** A blob in the staging directory counts as present, as one in the submission's directory does. Damage there therefore starts a repair of the job, which it did not before.
Deleting the staging directory after the copy was rejected unbuilt: it needs the double space first. The cost was not measured.

**Test.** `test_restored_retained_output_is_stored_once_and_repaired` in `tests/cluster/test_store_restore.py`.
The original case no longer reaches its restore, because of the [limit on reuse](reuse-fills-stores.md). With larger disks in its first cluster, the restored job succeeded.
