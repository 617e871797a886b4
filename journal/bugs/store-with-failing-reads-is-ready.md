# A store whose every read failed stayed `ready`

**Found by** a model-run reading of the core, and reproduced in a unit test.

**Cause.** The disk probe only wrote. Unreadable blobs were repaired by writing them again, which succeeded.

**Fix.** The probe drops its file from the page cache and reads it back. An error makes the store `faulty` until a probe passes.

**Cost.** One read for each probe. Not measured.

**Test.** `test_disk_has_a_problem_while_every_read_fails`.
