# `normalize` deleted a `multiqc.parquet` that `outputs` named

A model-run check of the filters found this. The file was missing from the results if its entry was optional.

**Cause.** The filter looked for the path among the entries of `outputs`, and only a required literal is a string. `**/*.parquet` lost the file too.

**Fix.** The file stays if some entry matches it and not the JSON file with the same data. So it goes only where it was collected along with that. This costs nothing.

**Test.** `test_parquet_file_of_multiqc_is_kept_if_outputs_names_it` in `tests/unit/executor/test_filters.py`.
