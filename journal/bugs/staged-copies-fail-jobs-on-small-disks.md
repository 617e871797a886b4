# Private copies of inputs failed jobs on small disks

A model-run check of [the change to private copies](overlay-mapping-misses-later-write.md) found three jobs that 9f95422 ran and that now failed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A task that fits only without copies failed on 24 workers, and ran on 2. | Only the worker whose disk it had filled knew that, and each retry went to another. The test had one worker. | That worker repeats the script itself with shared files, and keeps the slot meanwhile. |
| `touch` of a 5 MiB index failed beside a BAM of 140 MiB. | After a write to a shared file, the repetition copied every file. | inotify names the written files. Their copies lie above the unchanged layer. From the second such write on, all layers that fit are copied too, so that a script that edits each input does not start once for each. |
| Half of 8 long tasks with one directory of small files used all their attempts. | Staging waited 1 s for space and then blamed the task, although other executions' copies held the space. | An execution waits while others hold copies and its own would leave less than a tenth of the disk, or less than its job's share after a full disk. Copies that are admitted but not yet written count as used. |

**Failed attempt.** The first rule kept half of the free space. Only one such task then ran on a disk that fits two, and the job had not ended after 420 s.

**Cost.** Fewer commands run at once on a small disk, and one with large inputs can wait while smaller ones overtake it. The 8 tasks of 100 s took 410 s on two workers, with no failed execution.

**Tests.** In `tests/unit/executor/test_full_disk.py`: `test_command_that_fits_only_without_copies_of_its_inputs_succeeds`,
`test_write_to_a_shared_file_needs_no_space_for_the_other_inputs` and `test_execution_waits_for_the_space_that_copies_of_other_executions_use`.

## Quotas and inotify limits

A model-run reading of the code gave two more leads, and a test reproduced each.

| Symptom | Fix | Test |
| --- | --- | --- |
| Copies that fitted the free space, but not a quota, failed the task. | After a refused copy, the worker shares the large files of that job. It remembers the job, because each refusal stops the other commands on the disk. | `test_files_are_shared_if_their_copies_exceed_a_quota` |
| Without a free inotify watch or instance, a command with shared files did not start. | The supervisor then compares their stat data after the command. A deleted or renamed file counts as written, so that script is repeated with a copy. | `test_shared_files_need_no_inotify_watches` |
