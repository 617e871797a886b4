# A timeout's report showed a secret from the environment

Found by a model-run check of the clients. A task ran `tool --password "$PASSWORD"` and exceeded its timeout. The report listed the remaining processes by
their expanded command lines, and the sink stored it, so `explain`, `status` and `logs` printed the password. The report of idle background processes did the same.

Both now name only each program, from `/proc/PID/comm`. The first argument would not do, because `exec -a` and programs that set their title put values there.
Masking known values in the arguments was rejected, since a script can transform them. The report is less specific when several processes run one program.
Reports that an earlier release stored are unchanged.

Test: `test_report_of_remaining_processes_has_no_value_of_the_environment` in `tests/unit/executor/test_processes.py`.
