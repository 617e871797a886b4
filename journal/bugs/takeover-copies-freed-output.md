# A new owner copies a freed reused output again (open)

**Found by** the simulator's `unverified bytes` check, with seed 7301976. The bytes are those of a committed attempt, and the seed passes every other check.
The copy only wastes a transfer and space on the stores.

**Cause.** A reused intermediate was retained, and freed once its consumer in another partition had committed. After a takeover, `OutputRetention` queues every
reused output that the stores lack, and the new owner has not yet heard that the other partition no longer needs this one.

**Not fixed.** Skipping the tasks in `CommitBatch.freed` was rejected without being run. The log does not say why an output was freed, and one that yielded its space
to a result may still be needed. A fix could postpone the copy until the consuming partitions have subscribed.

**Test.** `test_new_owner_does_not_copy_a_freed_reused_output_again`, an expected failure.

**A related seed.** 7302670 fails the same check and passes all others. After a `retry`, `SinkChecks` publishes a committed reused output again that was not freed.
The bytes are the correct ones. Whether that request is needless or the check too narrow is undecided, so the check is unchanged, and
`test_repeated_publication_of_a_retained_reused_output_passes_the_publication_check` is an expected failure.
