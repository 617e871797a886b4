# A command missed a new file, but its execution reported the file as present

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of commands.

**How it showed.** A job that was submitted just after a file was created in `/etc` committed results with and without it. So did a job during which a share was mounted on `/usr/local`.

**Cause.** Versions are read from the host after the command. A file that the command missed counted as new only if its ctime, or a parent's, was later than the execution's start; otherwise the sandbox was taken to hide it.
But the sandbox's copy of `/etc` is up to 2 s older than the execution, and a mount changes no ctime.

**Fix.** In `/etc`, changes count from the last scan that found the copy current. A path below a mount point that has changed during the execution counts as changed if the trace disagrees with the host.

| Option, rejected on paper | Problem |
| --- | --- |
| Repeat whenever the command missed a file that the host has | Files that the sandbox really hides would fail the task. |
| Count from the creation of the copy | A private file that is created later never outdates the copy, so its lookup would be void for good. |
| Repeat whenever a used path's mount has changed | An automount that expires during a long task would repeat it. |

**Cost.** The worker reads its mount table after each change of it. Not measured.

**Tests.** `test_file_that_an_outdated_copy_of_the_configuration_lacks_replaces_the_result` and the two after it in `tests/unit/executor/test_tracing.py`.
