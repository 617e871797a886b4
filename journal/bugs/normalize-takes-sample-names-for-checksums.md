# The samples CRC01 and plate1_B2 failed because of their names

A model-run check of the filters found this. `stats/CRC01.txt` mentioned a changed VCF, was taken for a list of CRCs, and failed its task.

**Cause.** A list of checksums in an unsupported algorithm was recognized by its file's name. That also missed `cksum x.vcf > delivery.txt`.

**Fix.** It is recognized by the format of a line: those of `md5sum` and its relatives, `cksum`, `sum`, and tagged ones. A CRC-32 after a name looks like a count, so it is compared by value.
Only signatures, which are binary, are still recognized by a suffix after the changed file's own name.

**Cost.** A changed file is read once more if eight hexadecimal digits follow its name, or are all that another output holds.

**Tests.** `test_report_is_no_list_of_checksums_whatever_its_name` and `test_checksum_of_another_algorithm_is_an_error_whatever_its_name` in `tests/unit/normalize/test_checksums.py`.
