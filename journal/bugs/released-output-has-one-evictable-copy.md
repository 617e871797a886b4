# An output that had left its workers had one evictable copy

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** model-run tests of the core and the schedulers.

**How it showed.** Full or drained workers gave up outputs with an unnoticed date. One store's disk was replaced, or results took the space, and the consumers failed for good.

**Cause.** Schedulers counted a checkpoint as a copy. [Protecting checkpoints](submit-evicts-only-copy.md) from submissions covered neither case.

**Fix.** A full or draining worker gives up a command's output only if two other workers hold it, or the log retains it on a majority of stores. That became affordable once retained outputs were
[freed after use](reuse-blocks-own-results.md). Synthetic outputs are reproducible, and keep the cheaper rule.

**Beyond the stores' limit** the rule has an exception. A full worker keeps its copies while anything else can run, and evicts them only when the job has stalled; a draining one leaves a holder or a checkpoint.
Failing the job instead was rejected: the manual promises that such a job finishes by recomputation, and the tests beside full stores require it. A failed or cancelled job cannot log, so its
outputs get checkpoints on a majority of stores, or else another holder, and both yield to running jobs. In all these cases a date is [restored by its clock](loss-committed-intermediate-with-date.md).

**The first version had three regressions,** which a model-run test of it found.

| How it showed | Fix |
| --- | --- |
| A drain never ended beside full stores. | It stops waiting when no output has been retained for 20 s beyond the time of the transfer. |
| A result of 60% of the stores waited for ever behind its own moved inputs. | After 10 s, the outputs that only waiting results read are freed, and the moved ones with two holders. |
| Three copies of some outputs evicted, or left no space for, the only checkpoints of others. | A store reserves no space that such checkpoints use, and a drain retains only if every output would still fit once. |

The same test showed that a job fails if the needed outputs of an unreproducible step exceed the workers' disks and the stores' limit, although 9f95422 finished it on single checkpoints.
That was kept at first, because evicting such a checkpoint is a certain loss, and [fixed later](unreproducible-outputs-never-spill.md). Its tasks failed at 2 in 15 s, each after its own retries, so the first such failure on a full disk now fails the other waiting tasks too.

The handover of an ended job's outputs to a worker also hung at first, because workers ignored a `Replicate` for a partition without an owner.

**Cost.** A moved output goes to every store instead of one. Results displace it [only as the last resort](retained-outputs-block-results.md). A drain also waits for that copy. Beyond the limit,
full workers idle until the running tasks end. Time was not measured.

**Tests.** `test_output_that_left_full_workers_survives_the_loss_of_its_checkpoint`, the first two of `tests/simulation/test_durability.py`, and `test_drain_leaves_two_copies_or_a_holder_of_a_cancelled_jobs_outputs`.
