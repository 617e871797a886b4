# Accepting changed mounts also unbound the job's sources

A model-run reading of the stores' commands found this. After `retry --accept-changed-mounts`, a source with other content but the same size and time would have been read without an error.

**Cause.** The digests of sources and of large mounted files shared one pin set, whose keys are hashes.

**Fix.** Sources have a set of their own, which that retry keeps. Pins that an earlier release wrote stay in the common set.

**Cost.** Up to 256 more records for each job.

**Tests.** `test_restored_job_has_every_pin_and_keeps_those_of_sources_when_it_accepts_changed_mounts` in `tests/unit/store/test_tool_pins.py`.
