# A step's only task was omitted on broken hosts

A model-run check of the known limits paused the healthy hosts while a step's only task failed on two broken ones. It was
omitted.

**Cause.** Such a task had no sibling to qualify a domain, so errors in the available domains sufficed.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases.

**Tests.** `test_only_exit_status_65_is_a_data_error`, and the simulator's check that every omissible failure has status 65
from two hosts.
