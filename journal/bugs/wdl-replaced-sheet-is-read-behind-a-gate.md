# A WDL run processed the next night's samples

A model-run check of WDL replaced the sample sheet while a call ran on which a conditional depended. The scatter inside it read the new sheet, and the run exited 0.

**Cause.** A file's version was fixed by its first read or staging. Only its size was recorded at the start, so a call behind a condition could also get other reads of the same size.

**Rule.** `HostPaths` records the size and time of each file, and the listing of each directory, when it first sees them. For inputs, and for the files that a string or a field of a read sheet names, that is the start.
The first version missed those fields, and strings that are relative to a source file; a model-run test of it found both.
A later read or staging must find that version, or the digest that was taken of it. Otherwise the run fails.

That alone would fail the run whose sheet the manual allows to be replaced. The search for images already visited the nodes behind pending conditions, and by accident copied their sheets,
which is why the bug needed `--no-images`. It now always runs, as `wdl/preview.py`, and also fixes the files that those sheets name.

| Option | Problem |
| --- | --- |
| Copy each input of at most 64 MiB at the start | It doubles the disk of a night of small read files. |
| Refuse a file whose ctime is after the start | It depends on the file server's clock, misses a swapped link, and refuses a new hard link. |

At first only the inputs had a digest. A model-run test of the fix copied the same bytes over a small file that the sheet named, which failed the run. Every small file that a run with
appends knows at its start is now hashed then, and the compiler takes over those digests.

**Cost.** A second, cheaper expansion at the start with `--no-images`. A file above 64 MiB, or in a directory, that is touched before its first call now fails the run. A directory that the first
submission stages is taken as it is by then, because it may hold the run's own log.

**Tests.** `test_input_that_changes_before_its_first_use_ends_the_run` and the next three in `tests/wdl/test_input_versions.py`.
