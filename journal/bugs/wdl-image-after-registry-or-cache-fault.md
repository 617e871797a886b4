# A WDL run used an outdated image, or a damaged cached one forever

A model-run check of tools and images found both. While the registry was down, the repetition of a failed run succeeded with the image
from before its repair. And one zeroed block in a cached archive made every run exit 2.

**Cause.** Two earlier fixes were partial. The [first](wdl-failed-run-keeps-broken-image.md) fell back to the earlier digest without a word.
The [second](wdl-power-cut-leaves-empty-image-archive.md) checked only that the archive had its last member.

**Fix.** The fallback is deleted, so the repetition fails as a first run does. A cached archive's configuration and layers are checked
against their digests.

**Cost.** Repeating a failed run needs the registry, and each invocation hashes its images once more. Not measured.

**Tests.** `test_earlier_digest_does_not_replace_a_name_that_cannot_be_resolved` and `test_damaged_archive_is_pulled_again` in
`tests/wdl/test_command.py`.
