# A repetition kept the image for which a further job was refused

A model-run check of the WDL fixes found this. Every repetition used the digest of an image without bash, and exited 2 although
calls had run.

**Cause.** The [first fix](wdl-failed-run-keeps-broken-image.md) resolves images again after a recorded failure. A refused
submission recorded none, so the run counted as interrupted.

**Fix.** A refusal is recorded as a failure. After an earlier job, it exits 1.

**Cost.** None.

**Test.** `test_repetition_resolves_the_image_of_a_refused_append` in `tests/wdl/test_command.py`.
