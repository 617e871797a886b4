# A ledger behind a symbolic link was readable by only one of its names

A model-run review of the [fix for `.gz` ledgers](export-gz-ledger-is-unreadable-for-verify.md) found this. `--ledger latest`, a link to
`ledger.gz`, wrote plain text there, which `verify ledger.gz` refused.

**Cause.** The export chose the format by the link's name, and replaced its target. `Job.write` did the same.

**Fix.** A writer compresses if either name ends in `.gz`. A reader goes by the first byte, so it also opens the plain `.gz` ledgers of
9f95422. Going by the target's name alone was rejected, because `job.gz` may link to a file that is named after its hash. No cost.

**Test.** `test_ledger_behind_a_link_is_compressed_and_read_by_both_names` in `tests/cluster/test_exports.py`.
