# A program that only one task mounted had two pins

A model-run check upgraded a program in `/usr` between a task that mounted it and one that did not. The job committed both versions, because traced paths inside
a task's mounts were left to the mount's pin, which the other task lacked.

A used file in `/usr` or `/etc` is now pinned whatever the mounts, also if a mount shows it at another path. The cost was not measured.

Test: `test_installed_file_conflicts_between_tasks_with_and_without_its_mount` in `tests/unit/executor/test_tracing.py`.
