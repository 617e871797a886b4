# The dashboard omits a long script's last line, and counts 0 workers without a scheduler

A model-run check in a browser found this. A script of 81 lines failed in its last, and the diagnosis had only its start. With both schedulers down, the page said "0 workers" under "Live".

**Cause.** `format_failure` quotes the first 4,096 characters of a command, so the failure's message itself lacks the line. `renderWorkers` counts the workers of the schedulers that have answered, even if none has.

**Open.** No fix has been tried.

**Tests.** `test_dashboard_shows_the_failing_line_of_a_long_script` and `test_dashboard_does_not_count_workers_without_a_scheduler` in `tests/cluster/test_page_known_issues.py`, expected to fail.
