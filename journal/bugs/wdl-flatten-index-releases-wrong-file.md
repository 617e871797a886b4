# A WDL sample was released with the wrong match of a glob

A model-run check of the clients found this. For the output `flatten([[header], split.parts])[1]`, the first job released the sample
with the second match instead of the first. `outputs.json` was right.

**Cause.** An unknown array lists only the calls' files in it. If those were one pattern, an index into the array was taken for an
index into the matches, although a file of the host came first.

**Fix.** Only the direct result of `glob` is indexed in advance.

**Cost.** A further job publishes an item of any other such array. Not measured.

**Test.** `test_group_is_released_with_the_match_that_follows_a_host_file` in `tests/wdl/test_groups.py`.
