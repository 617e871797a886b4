# Ten seconds of 503 from S3 failed a WDL run

A model-run check of the clients found this. The outage met an append. The run withheld every open sample, closed its job and exited 1.

**Cause.** A store checks that it can reach an append's sources, and reported every error of S3 as invalid input. The client took that for a refusal of the calls. An expression that read an
object made the same mistake, and failed its call.

**Rule.** A transient error stays one at both boundaries. The client then repeats the step, and after a long outage exits 3 with its job still open.

**Cost.** `submit` exits 3 instead of 2 if only the stores see the outage.

**Test.** `test_run_outlasts_an_outage_of_a_source` in `tests/wdl/test_closing.py`.
