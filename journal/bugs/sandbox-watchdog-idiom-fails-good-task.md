# A script that killed its own monitor failed

The case was known, and a model-run check confirmed it. `while true; do sleep 30; done & trap 'kill $!' EXIT` leaves the loop's `sleep`, which was idle for 10 s and so failed the task.

Waiting for every timed sleep would be faithful, but a watchdog's `sleep 86400` would hold a slot for a day. A `sleep` whose parent is gone has one effect left, its exit, so the supervisor
now ends it: at once if nothing else is left, and otherwise when the others are idle, since they may be waiting for a pipe that it holds. This happens once, or a loop that
orphans a `sleep` in each round would never be found idle.

Any other thread that has been in one timed sleep since the script ended counts as slightly active, so `(sleep 30; echo > out) &` gets 60 s instead of 10. A loop's next
sleep does not count. The cost was not measured.

Test: `test_processes_that_end_by_themselves_do_not_fail_the_task` in `tests/unit/executor/test_processes.py`.
