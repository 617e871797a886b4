# The uploads of an interrupted second restore were never deleted

**Found by.** A model-run check of the operator's tools. A later submission did not fit.

**Cause.** Their bucket was named after the saved job, as was that of the job that the first restore had created.

**Fix.** It is named after the job that it replaces.

**Cost.** None.

**Test.** `tests/cluster/test_restore_deleted_files.py`.
