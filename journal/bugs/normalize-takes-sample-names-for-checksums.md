# The samples CRC01 and plate1_B2 failed because of their names

A model-run check of the filters found this. `stats/CRC01.txt` mentioned a changed VCF, was taken for a list of CRCs, and failed its task.

**Cause.** A list of checksums in an unsupported algorithm was recognized by its file's name. That also missed `cksum x.vcf > delivery.txt`.

**Fix.** It is recognized by the format of a line: those of `md5sum` and its relatives, `cksum`, `sum`, and tagged ones. A CRC-32 after a name looks like a count, so it is compared by value.

The first fix dropped names altogether, and a model-run check broke it both ways: a binary `x.vcf.md5` went stale, and `LAB_20270110  x.vcf` failed its task. So a line alone now needs 16 hexadecimal
digits or padded base64. A name counts again where a sample's cannot stand: as a suffix after the changed file's whole name, or as a word like `checksums` if a line has a possible checksum beside that file's name.

**Cost.** A changed file is read once more if eight hexadecimal digits follow its name, or are all that another output holds.

**Tests.** `test_report_is_no_list_of_checksums_whatever_its_name` and `test_checksum_of_another_algorithm_is_an_error_whatever_its_name` in `tests/unit/normalize/test_checksums.py`.
