# An open job used two versions of a source

A model-run check of open jobs found this. A panel was overwritten between two appends, as an object and as an `in_place` file. The cohort step combined both, and the job succeeded.

**Cause.** A source's pin is named after its listing, sizes and versions included, so a changed source was simply another one.

**Fix.** Each submission records the versions of its sources by location, and an append that contradicts them is refused. Stored files are not bound. [One version of everything](../one-version.md) says why.

**Cost.** For 40,000 sources on a busy machine: 5.95 to 6.49 CPU seconds to compile instead of 5.58 to 5.63, 28 bytes of index each, and 7 to 14 ms for a later client to read that.

**Tests.** `tests/unit/job/test_external_versions.py`.
