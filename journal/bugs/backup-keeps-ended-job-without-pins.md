# After an upgrade, `backup` never saved the pins that 0.5.0 had omitted

**Found by.** A model-run check of upgrades. 9b454f4a backed up a cancelled job of 91,000 sources [without its pins](backup-drops-pins-of-sources.md). The upgraded stores still had them, but each later backup to that directory skipped the job.
After a restore and a retry, a source that had been rewritten with the same size and time was accepted, and the job succeeded with results of both versions.

**Cause.** The test for an unchanged job left out the pins, because only a running job changes them. That assumed that the saved job had them.

**Fix.** If the saved job lacks pins, the comparison includes them.

**Cost.** Each backup asks for the pins of a job that was restored without them.

**Test.** `test_backup_adds_the_pins_that_an_earlier_release_omitted_from_an_ended_job` in `tests/cluster/test_store_restore.py`.
