# A sourced file in /etc was not pinned

A model-run check got two versions into one job. Paths were pinned only below `/usr`.

[Tracing](tools-job-mixes-two-versions.md) fixed it; that file has the cost and the tests.
