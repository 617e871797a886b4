# A job waited on a scheduler that could not reach the large workers

A model-run check of the schedulers found this. A firewall kept the two large workers from one of two schedulers. Half of eight equal jobs never ended.

**Cause.** A scheduler lost its partitions only if it reached under half as many workers as the best. Whether they fit its tasks did not count.

**Fix.** The owner of a partition that has no execution, and has tasks which fit no two of its failure domains, offers it to all peers with the sizes of those tasks. One that has such workers claims it. The partition must be idle, or one that needs the workers of two schedulers would move back and forth and lose its executions each time. For the same reason, partitions are spread only to a scheduler that reaches as many workers as their owner.
The first version offered at once. Partitions then moved after every outage of the workers, to the scheduler that they reached first; `test_earlier_night_gives_the_time_left` showed it. An offer now needs two failure domains on the owner, and a misfit that has lasted 4 s.

**Cost.** The large tasks of such a partition start only after its small ones. A peer that reaches under half of the workers still takes nothing.

**Tests.** `tests/simulation/test_misfits.py`.
