# A one-slot worker's cost per execution

The main job on 600 processes took 515 µs of worker CPU per task, and 16 cores supply about 500 µs for every role together. The
same code takes 13 µs per execution with instant tasks. The difference is cold caches: in `perf`, even `__errno_location` took
2 µs per execution. So the cost follows the number of wake-ups and the code that each one touches.

One of 24 workers on a machine at load 80, with a timer around each method, which adds about a tenth:

| Event | Per execution | µs each |
| --- | --- | --- |
| Step without a report, of which `timerfd_settime` is 29 µs | 1.24 | 95 |
| Report, including the hashes of its 6.6 executions | 0.15 | 383 |
| Received frame | 0.13 | 304 |
| The event loop and the kernel's switch, by subtraction | 1.24 | 67 |

The design was 11 executions per report. Verdicts made it 6.6, because each waited only 2% of its audit delay for a frame.
The check for long executions also woke the worker five times a second.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| With 16 or more executions queued, results and verdicts wait up to 0.22 s, and the check shares a wake-up (e065ca7) | Worker µs per execution and scheduler µs per task; 16 workers, side by side at load 120, one run | 203, 255 | 180, 237 |
| The same commit: one clock read per report, and shortcuts in the queue | Worker µs per instant task, `state_machines.py`, best of 5 | 39.3 | 36.7, within noise |

With the schedulers' changes of the same period, e769a49 ran the main job on 16 dedicated cores in 88.7 s (one run), with 392 µs of
worker CPU and 116 µs of scheduler CPU per task.

Two options were not built:

- Sleeping in `select` inside the timer's callback would skip the event loop and `timerfd_settime`, up to a third of the cost.
  Only sleeping stand-ins end by a timer, so no real task would gain.
- Caching the digests of shared inputs would save about 2 µs per task. The input digest would then no longer show what an
  execution really read.
