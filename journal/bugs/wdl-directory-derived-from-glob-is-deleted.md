# A directory that was named after a glob's match was deleted

A model-run check of the WDL fixes found this. A `Directory?` that the command had created was null.

**Cause.** The [fix that predicts patterns](wdl-log-is-audited-for-index-of-glob-match.md) gave them the semantics of `glob`,
which matches only files. The wrapper deleted the directory, and the matching pattern counted as proof that it had never
existed.

**Fix.** A pattern that is predicted for a `Directory` keeps directories. A pattern for files proves nothing about a directory,
so a missed one is kept by a further job. Keeping the whole working directory again was rejected, because it audits logs.

**Cost.** Not measured.

**Test.** The cases `directory_*` in `tests/wdl/test_task_outputs.py`.
