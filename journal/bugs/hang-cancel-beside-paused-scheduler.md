# A job cancelled beside a paused scheduler kept every slot

A model-run check of the known limits cancelled a job while its scheduler was paused. Its commands ran on, and no other job did.

**Cause.** Workers ask the schedulers in turn which of their jobs have ended, but applied the answer only to partitions without an
owner, because a sender may not have seen a retry yet. A paused owner keeps its connection, and no successor claims an ended job.

**Fix.** A partition's definition and the answer each carry the revision of the stores' state on which they rest. A later answer
ends the partition whoever owns it, and an earlier one cannot end a retry. Comparing run numbers was rejected on paper, because a
scheduler knows nothing of a job that has ended.

**Cost.** One integer in each message. The slots are free after up to 5 s for each scheduler.

**Tests.** `test_job_that_is_cancelled_while_its_owner_is_paused_frees_its_slots` and
`test_only_a_later_revision_ends_an_owned_partition`.
