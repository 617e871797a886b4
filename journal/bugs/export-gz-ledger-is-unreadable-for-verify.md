# `--ledger x.gz` wrote text that `verify` refused

A model-run check of the clients found this. `verify` decompresses by the name, and the export ignored the name.

**Fix.** The export compresses such a ledger. `--follow` refuses the name, because a killed follower would leave a truncated stream that it
could not resume.

**Test.** `test_ledger_named_gz_is_compressed` in `tests/cluster/test_exports.py`.
