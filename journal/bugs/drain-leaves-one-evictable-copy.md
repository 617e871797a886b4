# A drain left an output on one store's disk

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run test of the core.

**How it showed.** Both holders of 12 outputs with an unnoticed date drained, while two other workers stayed. One store's disk was then replaced, and 5 consumers failed for good.

**Cause.** A draining worker skipped every output that the stores could supply, which includes a checkpoint on a single store. That became the normal case when every command's output got one.

**Fix.** Only an output on a majority of stores is skipped. A model-run test of the first version showed full workers releasing each copy and getting it again, with 1.1 to 1.3 GB of traffic for 320 MB, so a worker now hands a checkpointed output over once. The stores now [retain](released-output-has-one-evictable-copy.md) such outputs too.

**Cost.** A drain transfers its checkpointed outputs too. That was not measured.

**Test.** `test_drained_workers_hand_over_outputs_that_have_only_a_checkpoint` in `tests/simulation/test_unreproducible.py`.
