# A repeated WDL run ignored a touched index

A model-run check of WDL found this. A tool rejected an index that was older than its BAM. After `touch`, the repetition failed
again.

**Cause.** The job was found again by its content digest, which omits modification times.

**Fix.** The job's id also covers the paths, sizes and times of its external files, so a new job is submitted. Submitting anew
after each failure was not enough, since an interrupted job was still found.

**Cost.** One stat for each external file in each job. Not measured.

**Test.** `test_repetition_sees_a_touched_index` in `tests/wdl/test_continuation.py`.
