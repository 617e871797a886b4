# `read_bytes` and exports failed at once while the stores restarted

A model-run reading of the client found this, and a test on real stores showed it. Other calls wait 10 s for a majority.

**Cause.** A read tried each store once. Its `BlobUnavailableError` counted as final even if no store had answered.

**Fix.** Reads and downloads are repeated until the outage timeout while no majority answers. Repeating them while any store is
unreachable was rejected on paper: it would delay the report of every lost blob while one store is down.

**Cost.** Without a majority, such a read now fails after that timeout.

**Test.** `tests/cluster/test_blob_reads.py`.
