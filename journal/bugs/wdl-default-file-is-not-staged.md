# The default of a WDL task's File input was not staged

A model-run check of WDL suspected this. With `File regions = "regions.bed"` in WDL 1.0, a command that ignored the error ran without the file.

**Cause.** The code followed miniwdl, which leaves a default as it is before WDL 1.2. The specification localizes every `File` input.

**Fix.** A default that names a file of the client is staged. Rejected on paper: doing so for every absolute path. Workflows name files
of their image that way, and the client's `/opt/tool.jar` would silently replace the image's.

**Cost.** Not measured.

**Test.** `test_default_of_a_file_input_is_staged` in `tests/wdl/test_task_outputs.py`.

**A computed container** that was `"*"` or `None` counted as an image, so an absolute default stayed unstaged. The name is now evaluated first, in a scope of its own.
The first attempt evaluated the task with an image and again without, but in WDL 1.2 the first pass already fails on the default.
The test is `test_default_is_staged_if_the_computed_container_is_no_image`.
