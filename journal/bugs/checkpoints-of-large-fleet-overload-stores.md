# Checkpoints from a large fleet overloaded the stores

A model-run night on separate machines found this. After 192 of 600 workers were killed, the job's history recorded an outage of 107 s, although all three stores ran and commits continued slowly.

**Cause.** The loss started checkpoints from the other 408 workers. A store kept only 32 idle connections for those, so nearly every pull began with a TLS handshake: about half of the event loop's samples.
Each small pull also flushed in a thread of the pool that flushes the records, and the window of writes counted only its bytes, so 256 could wait for 64 threads.
That this overload caused the false outage is inferred from the profile. It was not reproduced.

**Fix.** The connections stay open, like those for results. A write of checkpoints counts as at least a sixteenth of the window.

**Cost.** One more descriptor on each store for each worker.

**Tests.** `test_store_keeps_its_connections_to_the_sources_of_checkpoints` in `tests/cluster/test_store_descriptors.py`, and `test_many_small_checkpoints_leave_threads_for_the_records` in `tests/unit/store/test_checkpoints.py`.
