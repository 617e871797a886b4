# A redacted ledger line did not hash to its `record_digest`

A model-run check of the clients applied the manual's formula to a sample's ledger. One line in 211 differed, although `forerun verify` passed it.

**Cause.** The digest is computed with sorted keys, and the line is written in the order of its dictionaries, which are built sorted. Redaction replaced a key by
`<other>/1` at its old position. `verify` shares the sorting, so it could not notice. The masked mounts had the same mistake.

**Fix.** Redaction sorts both dictionaries. Hashing the unsorted line instead would have made `verify` refuse the ledgers that are already exported.

**Cost.** None measured. **Test.** `test_redacted_line_hashes_to_its_record_digest`.
