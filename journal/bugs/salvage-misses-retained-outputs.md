# `salvage` left out every job with retained outputs

**Found by** a model-run test of the operator's tools. It was never released.

**How it showed.** For a failed job that had reused an intermediate, `salvage` called an intact blob missing and omitted the job.

**Cause.** A set-aside copy has no index, so `salvage` has its own list of a job's directories. Retained outputs added two, and no test had them on real stores.

**Fix.** It also searches the retained directory, and the one into which `restore` uploads. The cost was not measured.

**Test.** `test_salvage_saves_the_retained_outputs_of_a_submitted_and_of_a_restored_job` in `tests/cluster/test_store_restore.py`.
