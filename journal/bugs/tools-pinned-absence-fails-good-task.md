# A pinned absence failed a good task

This was known, and a model-run check reproduced it. A program on an untaken branch was pinned as absent, and a later task needed it. A traced execution now reports an absence only after a lookup.

[Tracing](tools-job-mixes-two-versions.md) fixed it; that file has the cost and the tests.
