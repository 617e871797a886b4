# A sample's ledger held another patient's pedigree row

A model-run check of the clients found this. The script had `\tNA12878`, and names were matched as whole words.

**Fix.** For redaction, a name counts inside a word too, and the text is read both with and without escape sequences as separators.
Names of one letter or two digits were exempt, and now count as whole words.

**The fix caused a bug.** The search ran after an input's id had been replaced by its digest. With samples named after plate wells, it found
`a1` in the hexadecimal digits and removed every tumour-normal script. A second model-run check found that. Only the user's own text is searched now.

**Cost.** More scripts are left out: with a sample `2`, one that has `head -n 2`. An existing test used just that script, and now has `-n 3`
beside a new script that must be removed.

**Tests.** `test_group_export_removes_what_names_a_sample_that_is_no_ancestor` and
`test_script_is_kept_if_only_the_digest_of_its_input_contains_a_name` in `tests/cluster/test_provenance.py`.

**Earlier crates.** Exporting an affected crate again redacted its ledger but kept the old file in `scripts/`. A crate's scripts that the export
does not write are now deleted (`test_repeated_crate_export_deletes_a_script_that_it_no_longer_has`).

**Two more forms** came from that check. `json.dumps` writes `ø` as `\u00f8`, which had been read as a separator; numeric escapes of JSON, URLs and bash
are now also decoded, in both Unicode normal forms. And masking the paired sample `F1` turned a third sample `F1-2` into `<other>-2`, so third
names are now searched before the mask. A name in base64 or built at run time remains invisible to any search of the text.

The deletion of old scripts at first also matched a user's `2027-01-09-plot.sh`. It now takes only names that are a number.
