# The host libraries of a mounted program were not pinned

A model-run check of commands got two versions into one job. A mounted path in an `environment` value was taken for data.

[Tracing](tools-job-mixes-two-versions.md) fixed it; that file has the cost and the tests.
