# Filtered samples with equal id segments escape redaction

A model-run check of the WDL fixes filtered out the samples `Мария` and `Ольга`. The kept sample's ledger named one of them.

**Cause.** `_add_skipped_samples` keys the names by their task id segment, in which each such letter is the same character. Only one name gets a placeholder group, and exports redact only groups.

A filtered name whose segment equalled that of a kept sample got none either.

**Fix.** Names are compared instead of segments. A placeholder whose segment is taken gets a number in its id.

**Cost.** One empty task for each such name, as for any other.

**Test.** `test_export_names_no_filtered_sample_with_an_equal_id_segment` in `tests/wdl/test_groups.py`.
