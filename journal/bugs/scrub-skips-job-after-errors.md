# The scrub skipped a job for a day after five errors

**Found by** a model's reading of the code. Only a unit test shows it.

**Cause.** Each job had five attempts, 2 s apart, so that one bad job could not stop the pass. A store without a majority therefore skipped one job after another,
and their corruption stayed unnoticed until the next day.

**Fix.** The pass goes on after an error, and afterwards returns to those jobs, where they stopped, until the next pass is due. The cost was not measured.

**Test.** `tests/unit/store/test_scrub.py`.
