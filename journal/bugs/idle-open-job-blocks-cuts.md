# An idle open job stops another although the stores are half empty

An open job kept 120 MiB, and a closed job that needed 160 of 400 MiB waited for ever. A model-run check of full disks found it. It is open, and no fix has been tried.

**Cause.** `CutShares.is_allowed` gives all jobs but the one with the most cuts a quarter of the space, and assumes that this one ends. An idle open job asks for nothing, so it never counts as stalled. Leaving open jobs out is not enough: two that grow could then fill the disks together.

**Test.** `idle_open_job_blocks_closed_job_with_half_empty_stores` in `tests/known_issues`, an expected failure.
