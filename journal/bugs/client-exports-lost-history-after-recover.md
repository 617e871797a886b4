# After `recover`, a long-lived client exported a discarded commit

A model-run check of the operator's tools found this. `export_group` first raised `BlobUnavailableError`. Once a missing disk had returned, it wrote a ledger line that the sink did not have.

**Cause.** `JobIndex` compared its cached log with the sink's only while it searched for a task that it had not found yet. `FailureLog` and the reports of ended jobs were never compared.
The dashboard uses all three.

**Fix.** Logs only grow within one generation of the stores. Each query, and each poll of `wait_for_group`, reads the generation first and uses only what was cached in it.

Rejected on paper: comparing each cached log's last entry, which reads the logs' tails at every query and does not cover the reports.

**Cost.** One more request for each query, and empty caches after every cold start. Not measured.

**Test.** `tests/cluster/test_client_caches.py`.
