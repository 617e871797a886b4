# An irrevocable output was recomputed during an outage of the stores

**Found by** a model's check of the promises, on real processes and in the simulator. It was never released.

**How it showed.** A dated output had been copied for its commit. The stores became unreachable before the entry was confirmed, and its two workers were replaced
meanwhile. Its consumer failed with "lost and cannot be recomputed", although a majority held the bytes.

**Cause.** Between the decision to commit and the entry, an output is neither revocable nor durable. A failed read from the stores made it count as lost, and its
differing recomputation could no longer revoke it. The design had considered only that no *commit* needs such a recomputation, and overlooked running consumers.
Random seeds missed it because simulated workers could read the stores during an outage.

**Fix.** An irrevocable output is never recomputed before its entry. The entry makes it durable, or fails and ends the epoch, after which it is revocable
again. A recomputation that is running when its output becomes irrevocable is ended.

**Cost.** Consumers wait for the stores, without which they could not commit anyway.

**Test.** `test_irrevocable_output_waits_for_its_entry_instead_of_a_recomputation` in `tests/simulation/test_store_outage.py`.
