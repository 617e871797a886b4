# One full store made retained outputs count as lost

**Found by** a model-run test of the core, in 3 of 3 runs.

**How it showed.** One store was full and the other two were paused for 45 s. Consumers of outputs that those two retained then failed with "was lost".

**Cause.** After a failed fetch, the scheduler publishes the output again, which reserves space first. One refusal counted as the answer although no majority had replied, and a refusal counted as a loss.

**Fix.** A refusal counts only while a majority answers. A refused output is lost only if every store of a majority lacks it.

**Rejected unbuilt.** Requiring a majority of refusals: with one store down and one at its limit, results in the same batch would wait for the absent store.

**Cost.** One more round of requests after a refusal. Not measured.

**Test.** `test_refusal_of_a_full_store_is_neither_an_answer_in_an_outage_nor_a_loss`. It covers the two requests, not the scheduler's use of the second.
