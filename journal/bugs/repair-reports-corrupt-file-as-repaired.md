# A corrupt file counted as repaired

A model-run check of the stores and the operator's tools found this. 5 to 9 of 60 detected corrupt files stayed corrupt while
`status` said repaired.

**Cause.** The reader removed the file from the index, and the directory check indexed it again by name.

**Fix.** The indexer hashes each file that it adds, as it already did for entries of packs. Rebuilding a lost index now reads
every blob, and a corrupt file is hashed again at each change of its directory until it is replaced. The cost was not measured.

**Test.** In `tests/unit/store/test_blob_storage.py`.
