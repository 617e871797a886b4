# A search path that the script set fell back to the system's program

Found by a model-run check of the manual's caveats. `export PATH=/site/bin:$PATH; sort` released the output of the system's `sort`, and `LD_LIBRARY_PATH` loaded the system's library.
2a12099, which traced every lookup, had refused both. Reading showed the same for a link in `/usr/local/bin` whose target is not mounted, for a program's run path and for the loader's cache.

Stubs covered only the `PATH` of the job's `environment`.

A supervisor now reads the search paths of every `execve`. If one has a new directory that the sandbox lacks and a host has, the script starts again with stubs for it. Libraries
and modules have stubs too, as have the targets of links in `PATH`. [search-path-stubs.md](../search-path-stubs.md) has the options and the cost.

Tests: `test_hidden_directory_that_a_script_adds_to_the_search_path_is_refused`, `test_hidden_library_is_not_replaced_by_that_of_the_system`,
`test_hidden_module_is_not_replaced_by_that_of_the_system` and `test_link_to_a_hidden_program_is_not_passed_over` in `tests/unit/executor/test_program_lookup.py`.
