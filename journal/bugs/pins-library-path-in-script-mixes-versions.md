# A library on a script's own LD_LIBRARY_PATH was not pinned

A model-run check of commands got two versions into one job. The variable was read only from `environment`.

[Tracing](tools-job-mixes-two-versions.md) fixed it; that file has the cost and the tests.
