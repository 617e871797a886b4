# A printed checksum line published the file that it names

A model-run check of the WDL fixes found this. A `String` output with a line of `md5sum` published an intermediate BAM.

**Cause.** The [fix for manifests](wdl-manifest-holds-sandbox-paths.md) took every path in a string for a reference.

**Fix.** A line that a command printed stays as it is, unless it is only a path. Strings carry no provenance in miniwdl, so the
line is compared with those of the files that were read. A line that an expression has altered is a reference again.

**Cost.** The files that expressions read are scanned if an output names a path. Not measured.

**Test.** `test_printed_checksum_line_publishes_no_file` in `tests/wdl/test_task_outputs.py`.
