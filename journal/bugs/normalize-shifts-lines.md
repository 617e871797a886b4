# A filter shifted Picard's metrics, and a QC gate passed a bad sample

A model-run check of the filters found this. A gate read line 8 of the metrics, as public pipelines do, got 0 instead of 0.9, and released the sample. Both executions agreed.

**Cause.** The filter deleted the two lines of `# Started on`. The filters of VCF, SAM, cutadapt and MultiQC deleted lines and fields too. Our tests used only readers that
find a value by its name.

**Fix.** Every filter [overwrites a value](../filtered-descriptions.md) with a constant of its format.

**Cost.** Filtered files have other bytes than before, and state the date 2000-01-01.

**Tests.** `test_reports_keep_every_line_and_field` and `test_headers_keep_every_line_and_key` in `tests/unit/normalize/test_consumers.py`.
