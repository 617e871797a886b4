# A glob dropped a linked output

A model-run check of WDL found this. `glob("NA12878.*")` lacked a VCF that was a link into the directory `NA12878.caller`, and a
`File?` for it was null.

**Cause.** The script deletes matches that are directories, so that their logs are not audited. That broke the links, which it
then deleted too.

**Fix.** If a directory is going to be deleted, every link among the outputs is first replaced by a copy. The first version
covered only the working directory, and missed a link beside an input.

**Cost.** One copy of each linked output, only in that case. Not measured.

**Test.** The cases `linked_match` and `link_beside_an_input_into_a_matched_directory` in `tests/wdl/test_task_outputs.py`.
