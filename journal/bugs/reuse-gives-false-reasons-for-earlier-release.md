# Reuse gave false reasons for the job of an earlier release

A model-run check of upgrades reported this, without a script.

**Cause.** A task's definition was compared before its result's sandbox version. An earlier release describes equal files in another way, so the preview could blame a change that nobody had made.

**Fix.** A command's result from another sandbox version has that reason, whatever else differs. It could not be reused in any case.

**Cost.** A real change of such a task is not named.

**Tests.** `test_result_of_another_release_has_that_reason_whatever_else_differs` in `tests/unit/client/test_reuse.py`.
