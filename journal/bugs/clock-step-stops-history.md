# A store's wrong clock stopped a job's history

**Found by** a model's reading of the code after [a similar bug](clock-step-extends-quarantine.md), and reproduced on the recorder alone. After a store
whose clock was a day ahead had written a point or dated the submission, the job's timeline and incidents got nothing for that day.

**Cause.** An observation was dropped unless it was later than the last stored point. A store whose own clock was set back also kept pending
observations and a start of observation in the future, which postponed its writes.

**Fix.** If a majority of stores reports its time, and the history ends more than 10 s after the latest of those clocks, its future times become the present.
A store whose clock goes back drops its later observations. One slow store changes nothing, because it sees the others' clocks or has no majority.

**First version.** It passed the store's lag behind the fastest clock. A step back between the query and the observation would then have discarded correct points,
so it passes that clock's time. A run on a real cluster under `faketime` then showed that the report still put the last point at the future submission time.
It now uses the history's first point as the lower bound.

**Cost.** Of the points dated in the future only the last stays, and incidents of that period lose their durations. If a majority's clocks are behind and the other
stores are down, the same happens to correct points. `submitted_at` keeps its wrong value.

**Test.** `tests/unit/monitoring/test_clock_steps.py`.
