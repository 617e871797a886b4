# A result of a briefly replaced module was reused

This was known, and a model-run check reproduced it. The edit fell between two scans, so the result carried the old fingerprint. Reuse now also needs a worker that has every traced version of the result. That comparison has no test of its own in the repository.

[Tracing](tools-job-mixes-two-versions.md) fixed it; that file has the cost and the tests.
