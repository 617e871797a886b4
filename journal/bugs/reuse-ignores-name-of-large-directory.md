# Reuse ignored the name of a large external directory

**Found by** a model-run check of the clients, in plain use. 9f95422 has the same comparison.

**How it showed.** A task looped over `samples/*`. Its directory `samples/P002`, with 17 entries, was renamed to `samples/P020` in `files`. `--reuse` took
over the table with the old label, and the job succeeded. With 16 entries the task ran again.

**Cause.** A directory of more than 16 entries has a manifest, which holds times, so reuse skipped the field `directories` and compared a digest
of the content instead. That digest has only relative names.

**Fix.** The names are compared too. Adding the name to the digest was rejected unbuilt: stored jobs have the digests without it.
The other skipped fields were read again, and each is invisible to a command or compared in another form.

**Cost.** Not measured.

**Test.** `test_name_of_an_external_directory_matters`.
