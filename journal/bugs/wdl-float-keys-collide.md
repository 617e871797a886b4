# Small keys of a `Map[Float, ...]` collided

A model-run check of the WDL fixes found this. An input with the keys 5e-8 and 1e-7 ended in a traceback.

**Cause.** miniwdl prints a `Float` with six decimals, and cannot write such a map as JSON. The index of a map used that text
too, so a map from `read_json` answered with another key's value.

**Fix.** The index uses the number. An input or an output that miniwdl cannot write is an error with its message.

**Cost.** None.

**Test.** `test_float_keys_that_differ_after_six_decimals` in `tests/wdl/test_task_outputs.py`.
