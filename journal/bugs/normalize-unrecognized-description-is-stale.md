# `normalize` leaves an unrecognized description of a file stale

A model-run check of the filters found this. A task wrote a dated VCF and a table of its records' offsets. The filter deleted the date, both executions had the same table,
and a look-up of one variant released another's record.

**Cause.** The filter moved the records, and nothing in a number says that it describes a file.

**Fixed parts.** A value of a fixed format is overwritten with as many bytes, so uncompressed offsets and sizes stay valid, also those that another task has. A value of
variable length keeps its length if another output has a column of the file's line offsets. An old size, a table of moved BGZF blocks and an index named after the file fail the task.

**Open.** A checksum in an unrecognized form, and a size or offset in one when compression or a value of variable length has moved bytes. Verdicts that see the unfiltered outputs
[were tried](../filtered-descriptions.md): the sound one fails 45% of the audits of an ordinary task. Create the description in a later task, or set `"normalize": []`.

**Cost.** A task with a value of variable length or a changed BGZF file reads the first 64 KiB of its other outputs once more.

**Test.** `tests/unit/normalize/test_descriptions.py`, where `test_unrecognized_description_of_a_filtered_file_stays_valid` is expected to fail.
