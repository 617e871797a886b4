# An output that 2a12099 had evicted counted as durable

A model-run check of the [durable frontier](../durable-frontier.md) suspected this from the code, and the simulator confirmed it. Replay took every output that an entry had retained and none had freed as durable.
The stores of 2a12099 could evict such an output without an entry. An unfinished job of that release then lost data in three ways:

- The output was not copied again, although two workers still held it, so their loss failed its consumers.
- A drain let its last copies go, for a running job and for a cancelled one.
- The first new entry freed its retained, dated ancestor, from which it could still have been recomputed.

**Fix.** Only an entry with `has_durable_cut` shows that an output is durable. What an older entry retained is presumed to be on the stores, refers to its inputs, and is requested like any uncopied output.
If the stores have it, that copies nothing. The new entry also ends its exemption from the stores' damage reports.

Reading the `pinned` field of the published lists would have told evictable outputs from the others. It would need a second kind of blob in replay, only to save one request for each output at an upgrade.

**Tests.** `test_output_that_an_earlier_release_evicted_is_copied_again` and `test_retained_ancestor_of_an_output_that_an_earlier_release_evicted_is_not_freed`.
