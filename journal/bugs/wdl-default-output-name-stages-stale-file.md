# A WDL default that named the command's output staged an old file

A model-run check of [the staging of defaults](wdl-default-file-is-not-staged.md) found this regression. With `File out = "s1.vcf"` and an old `s1.vcf` in the
client's current directory, the command appended to the old content and the run succeeded.

**Cause.** A relative default was staged whenever the current directory had such a file. Nothing tells an input's name from an output's there.

**Fix.** That part is undone. Before WDL 1.2 a relative default has no base directory in the source, so miniwdl decides, and it leaves the path alone.
Absolute defaults are still staged.

**Cost.** In WDL 1.0 and 1.1, a relative path must be given as an input, as with miniwdl.

**Test.** `test_relative_default_does_not_name_a_file_of_the_current_directory` in `tests/wdl/test_paths.py`.
