# A dangling link on PATH made equal hosts differ

**Found by** a model-run check of the pins.

**How it showed.** One of two hosts had a leftover link at `/usr/local/bin/samtools`. Both ran `/usr/bin/samtools`, but the job failed. With the link on two of six hosts, some jobs ran only there.

**Cause.** [A dangling link had become a version of its path](pins-miss-link-targets-and-entry-types.md), although a call that follows it cannot tell it from an absence.

**Fix.** The file is absent again. A call that does not follow links pins a tool of its own, `dangling link PATH`. It does so for a path without a link too; otherwise hosts with and without one would have no pin in common. Nothing else was tried.

**Cost.** An absent path that such a call names takes two pins, and counts twice towards the limit of a trace.

**Tests.** `test_dangling_link_that_a_path_search_skips_is_no_difference` in `tests/unit/executor/test_tracing.py`.
