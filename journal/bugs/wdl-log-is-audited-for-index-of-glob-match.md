# A log was audited because of `glob(...)[0] + ".bai"`

A model-run check of WDL found this. A reproducible call failed 12 audits over a log that no output names.

**Cause.** Any expression without a case of its own kept the whole working directory.

**Fix.** The expression is evaluated with each glob's pattern as its only match, so `+`, `sub`, `basename` and placeholders yield
a pattern such as `*.bam.bai` without a case for each. That is only a prediction: `sub` on `*m` does not match `bam$`. A missed
file is [kept by a further job](wdl-optional-output-beside-input-is-dropped.md). The whole directory is kept only if the name
depends on a file's content or size.

**Cost.** A wrong prediction executes the call in two jobs. Not measured.

**Test.** The cases `*_a_match` and `name_that_no_pattern_predicts` in `tests/wdl/test_task_outputs.py`.
