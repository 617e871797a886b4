# A host's file in /tmp failed a task that had its own

A model-run check of [tracing](tools-job-mixes-two-versions.md) left an executable `/tmp/call.sh` on the host. A task that wrote its private
`/tmp/call.sh` and moved it away was refused, because the sandbox seemed to hide a program. The tracer saw the path missing when it was opened for
creation, and again at the end. The first design had assumed that a command which creates a file also finds it later.

A path in `/tmp` or `/var/tmp` whose directory exists in the sandbox now belongs to the command. Exempting all of `/tmp` was rejected, because an
unmounted installation there would be skipped silently. It costs one `stat` for each failed lookup there, which was not measured.

Test: `test_private_temporary_file_with_the_path_of_a_program_of_the_host_is_not_refused` in `tests/unit/executor/test_program_lookup.py`.
