# Objects queued on one store while another had none

A model-run night on separate machines found this once the stores were no longer saturated. Commits ran at 2,500 tasks a second of the needed 6,000, and 900,000 tasks were verified but uncommitted.

**Cause.** A scheduler sent every object to its preferred store. Preferences begin at random, but each failure moves a store to the end, so after a start most schedulers prefer the same one: 12 of 16 did, and none another.
A store directed 64 uploads at a time, and on busy workers one took 1.35 s. That is 47 objects a second for each store in use, of the needed 120.

**Fix.** The stores take turns, apart from those that are suspected or have failed in the last 10 s. Each directs 256 uploads. On one machine, the three stores got 39, 60 and 0 objects a second before, and 33 each after.

**Cost.** A store that cannot use the bucket delays a few objects every 10 s, by one retry. Schedulers probe all three stores while uploads run.

**Test.** `test_objects_go_to_every_store_in_turn_unless_one_has_just_failed` in `tests/unit/test_copy_limits.py`.
