# A whiteout deleted files behind a link of its own layer

**Found by** a model-run reading of the unpacking, and then shown in a test.

**How it showed.** A layer replaced a directory by a link, and had whiteouts for the directory's former entries. Files of those names were missing in the link's target. An opaque whiteout that preceded the directory which replaced a link emptied that link's target.

**Cause.** A whiteout's path was resolved in the half-applied layer, although it refers only to the lower ones.

**Fix.** A whiteout whose path follows a link is applied at the end of its layer, and not at all if that layer has created the link.

**Cost.** One more lookup for each whiteout. Not measured.

**Test.** `test_whiteout_follows_no_link_that_its_layer_creates_or_replaces` in `tests/unit/executor/test_images.py`.
