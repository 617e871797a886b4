# A WDL sample was released without its last calls

A model-run check of WDL found this. `read_float` failed for one sample, so its last call was never expanded, and the job released
its group. Every job but the last released incomplete samples too.

**Cause.** A group is released when its tasks in one job are committed, and a job holds only the expanded calls.

**Fix.** An expansion records the groups with a pending or failed evaluation. Their lines have another group while a further job can
follow; at the end, a failing task marks each. A failing task in every job would have shown good samples as failed in the
meantime.

The first version had two faults. It released a sample whose calls were complete while a result had yet to choose which of its
files to publish; unknown values now say whether their list of outputs is complete. And any unexpanded scatter failed every named
group, even one over numbers, which can never share a group.

The first fix that landed removed the group from those lines, which
[leaked them into other samples' exports](wdl-group-export-holds-ungrouped-samples.md).

**Cost.** A run in which an expression fails, or in which a result could have chosen another file, may take one more job that only
reuses results. Not measured.

**Test.** `tests/wdl/test_groups.py`.
