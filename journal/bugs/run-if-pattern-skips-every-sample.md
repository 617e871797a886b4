# A pattern in `run_if` skipped every sample

Two model-run checks of job files found this. With `"exists": "*.ok"` every sample was skipped, and the job succeeded.

**Cause.** Validation matched the text against the gate's output pattern, which `*.ok` satisfies. The gate compares it literally.

**Fix.** A name with `*`, `?` or brackets is refused, unless the gate declares exactly that path as a literal output. Matching patterns would have changed the meaning of stored jobs.

**Cost.** A real file name with brackets that only a pattern or a directory covered must now be declared.

**Tests.** `tests/unit/job/test_gates.py`.
