# An unmounted directory of `PATH` was refused only on hosts that had it

Found by a model-run check with unequal hosts. Four of six had `site/bin/sort`, and failed the tasks with the advice to mount it. The retries gathered on the other two, and
every sample was released from the system's `sort`.

Each worker made its stubs from its own host's directory.

A worker now also asks one worker in each of up to 16 failure domains, once for each job and directory, and has a stub for every name that two of them list.
[search-path-stubs.md](../search-path-stubs.md) has the options.

Cost: one request to each of those workers, and only if a search path has a directory outside the sandbox. A silent one delays the job's first such command by 10 s.

Test: `test_host_without_a_hidden_directory_refuses_what_two_others_have` in `tests/unit/executor/test_program_lookup.py`.
