# A worker without a sandbox hid a shortage of pinned tools

**Found by** a model's reading of the scheduler, and reproduced in the simulator.

**How it showed.** Two of three hosts had the pinned tool, but one of them could not confine commands. The job neither advanced nor failed.

**Cause.** The count of matching failure domains checked only a worker's size and tools.

**Fix.** It counts the workers that placement may use, so neither those without a sandbox nor draining ones. The cost was not measured.

**Test.** `test_worker_without_a_sandbox_does_not_supply_a_pinned_tool`.
