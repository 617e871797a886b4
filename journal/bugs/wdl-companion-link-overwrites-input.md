# A file written beside one WDL input overwrote another

A model-run check of the clients found this. A command compressed `calls/a.vcf` to `a.vcf.gz`, which was a link to its other input, `truth/a.vcf.gz`. It then compared the calls with themselves.

**Cause.** All inputs with one first name part were linked beside each other, although the manual says so only of indexes.

**Fix.** `wdl/companions.py` links no data file beside another, and an index only beside the data files whose name or stem it extends.
Rejected on paper: a list of index suffixes, which would break each aligner that it lacks; and copies instead of links, which would copy a genome's index for every call.
Two uncompressed files of unknown formats are still linked, as miniwdl also puts them into one directory.

**Cost.** A call that loses a link has another script, so its earlier result is not reused. The time was not measured.

**Test.** `test_only_its_own_indexes_are_linked_beside_a_data_file` in `tests/wdl/test_task_outputs.py`.

**The fix dropped the dictionary of `hg38.fna`**, as a later model-run check found. Only listed formats could own a stem, so `hg38.bed` in another directory took it.
A file of any format now attracts the indexes that extend its name or stem; the list only decides which files are never linked, and where else their indexes are not.
Adding `.fna` would have left the next suffix broken. The same test has the cases.
