# A submission of 400,000 files never returns beside a running job

It repeated its last request for as long as another job freed cuts. A model-run check of the system's limits found it. It is open, and no fix has been tried.

**Cause.** Every deletion renews the store's one incarnation, as often as every 2 s, and looking up the files takes longer than that.

**Test.** `submit_of_many_files_never_returns_beside_running_job` in `tests/known_issues`, an expected failure.
