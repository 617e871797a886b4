# An unrelated link failed a task that scanned its directory

A model-run check of commands ran a Python tool in `/usr/local/bin` that finds its plugins with `pkgutil`, beside a link to a program in `/srv`. The command
succeeded, and the task failed with the advice to mount that program. `pkgutil` tests each entry, and every failed test counted as the lookup of a program that the
sandbox hides.

A test no longer counts if the thread has listed the entry's directory and has named no path outside it since. Opening or executing the entry still does. Exempting
every listed directory was rejected on paper: Python lists its script's directory, which would have excused each later search of `PATH`. The cost was not measured.

The first version excused the scan of any directory, and a model-run check showed that `find -L -type f` then silently left out a linked data file. The rule now holds
only for a `bin` or `sbin` directory from which Python imports. `test_scan_that_misses_a_linked_data_file_is_refused` shows that.

Test: `test_scan_of_a_directory_does_not_require_the_targets_of_its_links` in `tests/unit/executor/test_tracing.py`.
