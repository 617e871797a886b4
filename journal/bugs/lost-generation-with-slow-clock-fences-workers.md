# After a lost generation, a slow clock stopped jobs until the workers restarted

**Found by** a model's reading of the code, and then shown on real processes with a store whose clock was set back an hour.

**How it showed.** The stores had a cold start during a job, and then returned with disks from before it. Every node was ready and healthy, but the job had committed nothing after 180 s.

**Cause.** Workers order owners by the generation's first revision, which comes from the proposer's clock if that exceeds the records' revision. Only the workers remembered the lost
generation. The new one had a lesser number, so they took its scheduler for an outdated one, and ignored it silently.

**Fix.** Order by cause instead of by clock. A worker answers such a definition with the generation that it has. The scheduler then reads the stores linearizably. If its own generation is still
current, the other, which had started before that read, has ended. The scheduler closes the connection and opens the next with that fact; the worker drops and fences the generation's partitions.
A scheduler that really is outdated fails the read, and restarts as before.

**Rejected unbuilt.**
- The greatest or the median of the stores' clocks: it fails once the lost generation began under a fast clock, or on one machine.
- Accepting a lesser generation from anyone while the owner is disconnected: after an ordinary cold start, a paused scheduler could then release outputs that the new one needs.

**What remains.** The worker drops the lost generation's uncommitted results. Job keys still rely on the clock to differ from lost ones, but only an equal microsecond would collide.

**Cost.** One reconnection for each worker, in this case only. Not measured.

**Test.** `test_workers_accept_a_generation_with_a_slow_clock_after_a_lost_one` in `tests/faults/test_history_changes.py`.
