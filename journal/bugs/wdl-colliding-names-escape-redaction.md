# Filtered samples with equal id segments escape redaction

A model-run check of the WDL fixes filtered out the samples `Мария` and `Ольга`. The kept sample's ledger named one of them.

**Cause.** `_add_skipped_samples` keys the names by their task id segment, in which each such letter is the same character. Only one name gets a placeholder group, and exports redact only groups.

**Open.** No fix was tried. A stored list of the names to redact would replace the placeholders, and end their cost of one task for each sample too.

**Test.** `test_export_names_no_filtered_sample_with_an_equal_id_segment` is expected to fail.
