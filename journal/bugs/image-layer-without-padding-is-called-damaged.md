# The end of an image's layer was misread in both directions

A model-run search of other projects' bug reports found that some tools write layers without tar's final padding. Python's `tarfile` raises an error
there, so an image with correct digests was refused as damaged. Reading the code gave the opposite lead, which a test confirmed: after the first
entry, `tarfile` takes any invalid header for the end, so such a layer was unpacked in part and commands ran in it.

The reader now appends zeros after it has hashed a layer, and only two zero blocks end one. The padding alone would have completed a truncated last file
with zeros, so the end of that file is compared with the layer's real length. The cost was not measured.

Tests: `test_layer_may_end_without_padding` and `test_malformed_layer_with_a_correct_digest_is_refused` in `tests/unit/executor/test_images.py`.
