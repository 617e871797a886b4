# The image of a further job was resolved late

A model-run check of WDL found this. A tag that was pushed during the first job was used in the second.

**Cause.** A name was resolved only when its call's whole line was known.

**Fix.** The first version resolved string literals in `runtime` sections. That misses the usual form, an input with a default.
Now a second pass visits every call, also inside pending scatters and conditionals, and evaluates only its image.

**Cost.** One partial expansion at the start of a run with pending values. Not measured.

**Test.** `test_image_of_an_appended_call_is_resolved_at_the_start` in `tests/wdl/test_command.py`.
