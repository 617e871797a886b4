# A lane in two spellings doubled its reads

A model-run check of the clients found this. Rows with the lanes `1` and `L001` and one FASTQ file became two lanes.

**Cause.** Lanes were compared as text.

**Fix.** Two rows of a sample are refused if they have the same lane number, flowcell, library and reads. Rejected on paper: refusing equal reads alone, because
test sheets name one file for several lanes; and normalizing the lanes' ids, which would change task ids.

**Test.** `test_row_that_would_be_doubled_dropped_or_swapped_is_refused` in `tests/unit/job/test_sample_sheet.py`. The cost was not measured.

**The paths were compared as text too.** A later model-run check suspected this, and a test confirmed it: with `a.fq` in one row and `./a.fq` in the other, the lane was
doubled again, also in a sheet without a lane column. Both checks now compare normalized absolute paths. Resolving symbolic links was rejected on paper: it reads the
filesystem for each row, and an annex links files with equal content to one object. The test is `test_row_that_is_repeated_with_another_path_to_its_reads_is_refused`.
