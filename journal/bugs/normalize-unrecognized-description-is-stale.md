# `normalize` leaves an unrecognized description of a file stale

A filter that removes a date moves the file's records. An offset, size or checksum of the original is then wrong, and the audit passes if both executions wrote the same one.

**Cause.** Nothing in a number says that it describes a file. [normalize.md](../normalize.md#why-no-rule-covers-the-rest) shows that any sound rule refuses ordinary input.

**Fixed parts.** A manifest with the file's name and size, and an index named after the file, fail the task. The header's filters leave downloads alone.

**Open.** A description that does not name the file or has another unit, and one that reaches a consumer by another route, such as a second task that unpacks the same archive.
Create the description in a later task, or set `"normalize": []` on the task that copies the file.

**Cost.** A task in which a filter changed a size reads its other text outputs of up to 4 MiB once more. Other tasks pay nothing; `lab` and `panel` use no filters, and were not timed.

**Test.** `tests/unit/normalize/test_descriptions.py`, where `test_unrecognized_description_of_a_filtered_file_stays_valid` is expected to fail.
