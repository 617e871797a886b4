# An input that a command edited was published unedited

A model-run check of WDL found this. After `sed -i` on an input that was also an output, the output was the original, with the
patient's name still in it.

**Cause.** The output section resolved an input's path to the original file.

**Fix.** After the command, the path names the sandbox's copy, which is collected and audited. Two cheaper designs were rejected
on paper. Failing on a newer mtime refuses `touch`, and misses `cp -p`. Collecting only a changed file makes the value unknown
until the commit, which costs a job for each such call in a chain.

The first version also kept a returned input that the workflow never used, which added a `+publish` task. It missed printed paths:
see [the optional output](wdl-optional-output-beside-input-is-dropped.md).

**Cost.** A returned input is hashed, counts towards the 10,000 files, and is copied to the stores and `calls/` if it is an output
of the workflow. Not measured.

**Test.** The cases `edited_input*` and `test_input_directory_is_published_with_the_added_file` in
`tests/wdl/test_task_outputs.py`.
