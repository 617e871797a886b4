# The ledger named a WDL call's image `NAME:i-was-a-digest`

A model-run check of the clients found this. `NAME` was the repository from which the host had first pulled that digest, and the registry's digest was missing.

**Cause.** A call's line named the cached archive, so the compiler took the tag that crane had written into it.

**Fix.** The line has `docker://NAME@DIGEST`, as a job file would. Each append would then have hashed the cached archive again to check it, so the compiler skips that for one that it has hashed before.

**Cost.** A run checks each archive once more. Not measured.

**Test.** `test_ledger_names_the_image_by_its_reference_and_digest` in `tests/wdl/test_command.py`.

The same check found that deleting the cache failed a running workflow, because the next append named the missing archive. The compiler now pulls it again.
