# `results --group --follow` replaced another job's ledger

A model-run check found this. Without `--group`, the command refuses such a file.

**Cause.** With `--group` it waits and then makes an ordinary export, which replaces its ledger.

**Fix.** It applies the check of `crate-keeps-results-of-deleted-job.md` first, and has the same test and cost.
