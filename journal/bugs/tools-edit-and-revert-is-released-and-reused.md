# A result from the time of an undone edit was reused

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check replaced a module deep in `/usr/local` on both hosts, ran a job and put the module back. `--reuse` then took over the wrong
result. The host's fingerprint is rescanned only once a minute there, so the result carried the old one. A history of ctimes had once covered
this. 2ad15dd deleted it with its tests, because it also ended all reuse after a hard link or a temporary file.

A result now has the digests of the files that it used, and reuse requires a worker that has all of them. An execution without a complete trace waits
for a new scan instead, and is repeated if that differs from the previous one. The history stays deleted. The deleted tests are back as tests of
what a command records, in `tests/unit/executor/test_records.py`.

The entry on [tracing](tools-job-mixes-two-versions.md) has the design, the failed attempts and the cost.

Test: `test_result_from_the_time_of_an_undone_edit_is_not_reused` in `tests/faults/test_traced_tools.py`.
