# An index was not linked beside its BAM among shards

A model-run check of WDL found this. `NA12878.bai` was missing beside `NA12878.bam` when the call also took two files named
`NA12878.recal.csv`.

**Cause.** One repeated name, or over eight directories, split all files with that prefix by their next name part.

**Fix.** Files with unique names are still linked, except into a directory where the link could be the index of a repeated name.
Among many directories, those with the bare prefix as their stem are. The first version excluded every file with a repeated name's
stem, so two `NA12878.csv` still separated the pair, as did nine distinct shards.

**Cost.** Not measured.

**Test.** `test_index_is_linked_beside_its_file_among_shards` in `tests/wdl/test_task_outputs.py`.
