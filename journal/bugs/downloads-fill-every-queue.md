# Slots waited for a saturated source while other tasks were ready

The full night on 452 machines showed it: each slot waited 39 s for reads. A model-run simulation with a source of limited bandwidth found the cause.

**Cause.** A worker's credit counted only an execution's time in its slot. Every sample's first step was queued on the workers within seconds, ahead of the later steps of the samples that had arrived.

**Fix.** A worker accepts no more downloads than it can prepare, and asks for other tasks while they wait. See [Keeping slots busy behind a saturated source](../slow-sources.md).

**Cost.** One flag in a partition's graph, which a job from an earlier release lacks, and two fields in a grant.

**Tests.** `tests/simulation/test_slow_source.py` and `tests/unit/worker/test_source_readers.py`.
