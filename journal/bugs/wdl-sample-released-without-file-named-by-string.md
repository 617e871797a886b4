# A WDL sample was released without a file that an output's string named

A model-run check of the WDL fixes found this. The workflow returned `"~{align.bam},~{align.count}"`, where `count` was a `read_int`.
The first job released the sample without its BAM, and the second one released it again with it.

**Cause.** Since [strings publish the files that they name](wdl-manifest-holds-sandbox-paths.md), a type without paths no longer shows
that a value needs no file. An unknown string still counted as needing none.

**Fix.** An unknown value defers the release if a path can flow into it (`wdl/references.py`). The same assumption was wrong for a path that a
command prints, for an input that a task returns beside a glob's match, and for an input that an unexpanded call will return.

**Attempts.** Deferring for every unknown string was rejected on paper: a row of counts would cost a job. The first version took every input of
an unexpanded call for a path, even a constant, which the job count of an existing test showed.

**Cost.** A workflow that returns a string read from a call which is given another call's file, such as a tool's version, now releases its
groups in a further job that only reuses results. Nothing tells that string from a printed path before the commit. Not measured.

**Test.** `test_group_is_released_with_each_file_that_a_later_value_names` in `tests/wdl/test_groups.py`.
