# A brief outage of a mount failed its task at once

**Found by.** A model-run check of per-sample mounts. One sample lost its mount on one of two hosts, and its task failed after 30 s, as documented. When another sample's mount was later away from that host, its task failed within 4 s.

**Cause.** Mounts that no worker can tell apart share a size class, and the start of a shortage was kept for each class. The second mount joined the first one's class, whose timeout had expired.

**Fix.** The start is kept for the tasks' own mounts. Whether there is a shortage is still decided once for each class.

**Cost.** Once one timeout of a class has expired, all of its ready tasks get an attempt, which shows their mounts. Those with other mounts then wait for their own timeout, so a class's tasks can take two timeouts to fail.

**Test.** `test_each_mount_has_its_own_timeout_for_a_shortage` in `tests/simulation/test_many_mounts.py`.
