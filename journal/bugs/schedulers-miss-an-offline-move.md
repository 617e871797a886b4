# Jobs stalled after an offline move of every store

The schedulers kept dialling the old addresses. A model-run check of the operator's commands found it.

**Cause.** An offline change told nobody, and stores never dial a scheduler.

**Fix.** The command hands the record to the schedulers that answer, and names `scheduler.json` among the files to copy, for the others.

**Test.** `test_scheduler_and_earlier_file_follow_an_offline_move_of_every_store` in `tests/faults/test_membership.py`.
