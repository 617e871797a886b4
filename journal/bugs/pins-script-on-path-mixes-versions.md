# A program that an installed script starts was not pinned

A model-run check of commands got two versions into one job. Only shell wrappers were searched for commands, not Perl or Python scripts.

[Tracing](tools-job-mixes-two-versions.md) fixed it; that file has the cost and the tests.
