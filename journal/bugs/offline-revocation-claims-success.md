# `revoke --offline` printed "revoked", and the user kept working

On several machines, the restarted cluster accepted the revoked user, who deleted a job. A model-run check of the operator's commands found it.

**Cause.** An offline change writes only the files in the authority's directory, which no node reads. Only `move-store` and `add-scheduler` named files to copy, and only those of the new node.

**Fix.** Every offline change prints that it is not yet in effect, and which files must go to which nodes, instead of its result. A stopped local cluster reads those very files, and gets the result.

**Test.** `test_old_copy_of_the_authority_signs_nothing_without_the_stores_and_undoes_nothing` in `tests/faults/test_membership.py`.
