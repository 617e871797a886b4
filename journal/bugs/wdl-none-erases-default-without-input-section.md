# None erased a default without an `input` section

A model-run check of the clients passed an unset `Int?` to a draft-2 task with `Int min_depth = 10`. The command got an empty string, and the run succeeded. miniwdl uses the default.

**Cause.** The inputs for which None selects the default were taken from the `input` section, which such a task or workflow lacks.

**Fix.** They are taken from miniwdl's `available_inputs`, as their types already were.

**Cost.** None.

**Test.** `test_none_selects_the_default_without_an_input_section` in `tests/wdl/test_task_outputs.py`.
