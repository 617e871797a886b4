# A submission with `--reuse` hung on a paused scheduler

**Found by** a run of `experiments.promise_check` with seed 3, on real processes. One `submit --reuse` took over six minutes, while
two schedulers and two stores were healthy and other jobs ended.

**Cause.** The client picks a scheduler and asks it for the workers' tools. Hashing those can take any time, so the call had no
timeout. The scheduler was paused during the call, and its kernel kept the connection alive. `forerun debug` asked a scheduler to
copy outputs in the same way.

**Fix.** `ClusterMonitor.call_while_responsive` asks the scheduler for its status each second during such a call. If it gives no
answer within the link timeout of 12 s, the call fails, and the submission picks a scheduler again.

**Wrong guess.** A paused store was the first suspect, because the client also had a connection to it. Resuming either node did not
end the wait at once, since the resumed scheduler then waited for a paused worker.

**Cost.** Not measured. A query that takes over a second adds one status request a second.

**Test.** `test_submission_turns_to_another_scheduler_if_the_chosen_one_is_paused` in `tests/cluster/test_reuse.py`. The call of
`forerun debug` has no test with a paused scheduler.
