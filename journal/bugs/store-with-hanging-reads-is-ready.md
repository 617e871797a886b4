# A store whose every read hung stayed `ready`

**Found by** a model-run reading of the stores, and reproduced in a unit test.

**How it showed.** With the index locked, or every reader thread blocked, the store reported no problem while it served no blob.

**Cause.** The disk probe uses a writer thread and a new file, and so needs neither.

**Fix.** Another probe takes a reader thread and the index's lock. If it waits for either for the 30 s that a write may take, the store is `faulty` until a probe passes.

**Cost.** One call in a reader thread every 10 s. Not measured.

**Test.** `test_disk_has_a_problem_while_every_read_hangs`.
