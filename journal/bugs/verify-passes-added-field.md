# `verify` passed a line with an added field

A model-run check of the clients found this.

**Cause.** The record's digest is computed from the decoded line, and the decoder dropped unknown fields.

**Fix.** Every struct of a line refuses unknown fields. The first fix missed the one in `tools.programs`, and a second check also got a
repeated key through: the decoder takes the last value, and a person reads the first. A line that is not byte for byte what an export
writes is now parsed again for repeated keys.

**Cost.** `verify` encodes each line once more; not measured.

**Test.** `test_unknown_or_repeated_field_is_found` in `tests/unit/client/test_verify.py`.
