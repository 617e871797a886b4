# The bash that runs a script was not pinned

A model-run check got two versions into one job. The shell was pinned only if the script named it.

[Tracing](tools-job-mixes-two-versions.md) fixed it; that file has the cost and the tests.
