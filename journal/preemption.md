# When an audit may stop a speculative execution

Tasks that hang on a corrupted input can fill every slot that the input's audit needs, so something must give way. Until 903259a a
partition counted as stalled after 5 s, or four times its longest execution, without an end. After a short step, every long step
looked like that. The starved audits were then forced onto workers and each took a victim, so pausing one worker for 5 s killed
every long execution: 102 s instead of 57 s.

| Option | Verdict |
| --- | --- |
| A longer timeout | Not built. Any fixed time is shorter than some step. |
| The worker preempts for a waiting demand | Not built. It knows neither which inputs are verified nor the step's distribution. |
| Judge each victim by its own step, and otherwise by how long the audit has waited (chosen) | A pause of 5 or 15 s preempts nothing in `tests/simulation/test_preemption.py`. |

- Waiting as long as the victim had run loses at most about twice what the better choice would have.
- A request goes to one scheduler a second, and has one victim. A broadcast would take one from each scheduler.
- The factor for repetitions grows linearly. A wide audit can need many victims on one worker, for which doubling would wait too long.
- The replacement for an absent worker's audit, and an adopted attempt, start to count after 20 s. That is the longest timeout for a
  silent worker, so it detects silence and says nothing of costs.

A step's maximum is too low while only its short executions have ended. A long one can then be preempted, but only while an audit
finds no slot at all, and one victim ends that.

At first only the execution that had starved the longest made a request. If its workers ran nothing speculative, it hid every other one.
A request now carries the longest wait for each priority and worker.

## Duplicates without floors

The duplicate of a straggler had floors of 0.5, 10 and 120 s. It now starts after four times the partner's or the step's duration, plus
the horizon of a worker's queue, for which the duplicate may wait.

When both executions are slow, the evidence points to a long task. The primary is duplicated after 16 times the longest of its step.
For a step without samples, 120 s would give every long task of a first night a third execution while slots are idle. Never duplicating it was
tried, and let two hanging executions block a job for ever, so it waits an hour. Dropping the floor
altogether would duplicate 10 ms tasks whenever two workers pause together, so the longest timeout for a silent worker is added.

## The rules in 0.5.0

### Preemption

An audit or recomputation that speculative executions may depend on, and that has waited 5 s for a slot or for disk space, stops one of them
a second, because they may hang on a bad input. The victim has unverified inputs and no higher priority, and runs again when its inputs are verified. The
replacement for an absent worker's execution starts to count only after 20 s. While an execution in one of those slots waits for its share of a disk, the victim
may also be on another worker whose blob address has the same host.

| The victim's step | It is stopped once |
| --- | --- |
| Has known durations | It has run four times as long as the longest |
| Has none | The wait has lasted as long as its attempt's oldest execution had run when the wait began. The partition's nth victim gets n times that. |
