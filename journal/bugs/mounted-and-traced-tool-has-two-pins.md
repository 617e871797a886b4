# A program that only one task mounted had two pins

A model-run check upgraded a program in `/usr` between a task that mounted it and one that did not. The job committed both versions, because traced paths inside
a task's mounts were left to the mount's pin, which the other task lacked.

A used file in `/usr` or `/etc` is now pinned whatever the mounts, also if a mount shows it at another path. The cost was not measured.

Test: `test_installed_file_conflicts_between_tasks_with_and_without_its_mount` in `tests/unit/executor/test_tracing.py`.

## A task with an image

A model-run check of commands then gave the mounting task an image. Its paths are not traced, so it pinned only the mount, and the job again committed both versions.

In a job with images, an execution that uses a host's path inside another task's mount now also reports that mount, as a [proxy](pins-nested-mounts-mix-large-files.md). Tracing the mounts of tasks with an image
was rejected on paper: every path call of such a task would stop. The cost is that the host's tasks run only where that whole mount has its pinned version.

Test: `test_host_file_is_also_reported_for_the_mount_of_a_task_with_an_image`, in the same file.
