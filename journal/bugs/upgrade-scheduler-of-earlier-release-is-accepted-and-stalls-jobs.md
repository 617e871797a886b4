# A scheduler of an earlier release was accepted, and stalled jobs

A model-run check of upgrades found this. The old scheduler claimed partitions that it could not load.

**Cause.** Nodes compare `PROTOCOL_VERSION`, but it had been 1 in every release. Nothing reminded anyone to raise it.

**Fix.** It is 2, and a test holds a digest of the messages' structure for each version. The digest sees fields and types, not their meaning.
It costs nothing: an upgrade already had to stop every node.

**Test.** `tests/unit/net/test_protocol_version.py`.
