# Two ordinary failed audits ended a marked step's retention

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run test of retention. It was never released.

**How it showed.** A date marked a step, and two of its tasks then had one corrupt execution each. Later outputs were missing from a backup, and the restored job failed, while `status` said that they were kept.

**Cause.** The [rule against wrong marks](two-corrupt-executions-fill-stores-and-stall-job.md) cannot tell that case from a mark by two faulty machines, and it stopped retention.

**Fix.** Every marked step is retained, which is affordable now that retained outputs are limited and freed after use. For a marked step, the evidence of faulty machines only decides what happens
without space: its outputs may then be evicted or freed like a reproducible step's, so that a wrong mark fails no job.

**Wrong guess.** Retaining a wrongly marked step was thought to fail large jobs. That came from one predicate deciding both retention and eviction.

**Cost.** Not measured. A wrong mark sends the step's outputs through the stores. A step with a real date and such audits can still lose outputs beside full disks.

**Tests.** `test_marked_step_is_retained_after_audits_that_one_machine_failed`. `test_step_that_faulty_machines_marked_finishes_beyond_the_space_of_the_stores` guards the opposite case.
