# A short write to another full filesystem committed a wrong count

A model-run check wrote 40 MB with one `write` to a filesystem of 16 MiB. The unconfined job committed 16,760 lines instead of 40,000.

**Cause.** The write that fills a filesystem returns a short count and no error. The tracer [continues a short write](tracer-shortens-transfers.md), and that hidden call
did get `ENOSPC`, but its result was not examined.

**Fix.** It now counts as a refusal. `pwrite` and `pwritev` are continued too. Comparing the remainder with the free space was rejected on paper: it misses quotas.
`pwritev2` with an offset and 32-bit calls were left out at first. `test_short_pwritev2_and_32_bit_writes_to_another_full_filesystem_yield_no_result` reproduced that,
and they are now continued and examined too. With `RWF_APPEND` the continuation starts at the end of the file. The cost was not measured.

**Test.** `test_short_write_of_an_unconfined_command_to_another_full_filesystem_yields_no_result` in `tests/unit/executor/test_full_disk.py`.
