# A large `--append --reuse` never returns while another client appends

It printed its preview again and again. A model-run check of the system's limits found it. It is open, and no fix has been tried.

**Cause.** The reuse is planned between reading the job's tail and the compare-and-swap, so every other append voids the plan.

**Test.** `append_with_reuse_starves_beside_other_appends` in `tests/known_issues`, an expected failure.
