# A new owner copies a freed reused output again (open)

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** the simulator's `unverified bytes` check, with seed 7301976. The bytes are those of a committed attempt, and the seed passes every other check.
The copy only wastes a transfer and space on the stores.

**Cause.** A reused intermediate was retained, and freed once its consumer in another partition had committed. After a takeover, `OutputRetention` queues every
reused output that the stores lack, and the new owner has not yet heard that the other partition no longer needs this one.

**Not fixed.** Skipping the tasks in `CommitBatch.freed` was rejected without being run. The log does not say why an output was freed, and one that yielded its space
to a result may still be needed. Postponing the copy until the consuming partitions have subscribed would not suffice: a subscription does not say which
committed inputs its partition still needs, and no message marks the end of the `Consumed` that follow. The spare copy costs less than either risk.

**Test.** `test_new_owner_does_not_copy_a_freed_reused_output_again`, an expected failure.

## A reused output was published again (fixed)

Seed 7302670 failed the same check. When a step is found unreproducible, its retained outputs get pins, and are published again in case a store has
evicted them. That included reused outputs, which are pinned from their first entry on and so are never evicted. They are now left out, and the check is unchanged.

**Test.** `test_repeated_publication_of_a_retained_reused_output_passes_the_publication_check`.
