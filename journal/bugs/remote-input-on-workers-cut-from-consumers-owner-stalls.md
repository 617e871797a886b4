# An input's holders were cut off from its consumer's scheduler, and the job stalled

A model-run check of the scheduler cut two of six workers off from one of two schedulers. Every file was still readable.

**Cause.** A producing partition named an output's holders, and the consumer's scheduler offered only those that respond to
itself. It reported the output as missing, and the producer, for which it was present, named the same holders again.

**Fix.** The producer sends the holders' blob addresses too. For a missing output, the consumer offers those that it has not heard
from for 15 s, by which time the producer would normally have noticed a dead one. A source that lacks the output, or that two
domains cannot reach, is reported to the producer, which then recomputes it.

**Rejected on paper.** Reporting unknown holders as failed would recompute outputs that can be read, possibly on the same workers,
and would lose those that cannot be recomputed.

**Cost.** Up to four addresses in each description of an exported output with blobs. Its effect on speed was not measured.

**Test.** `test_remote_input_arrives_although_its_holders_are_cut_off_from_the_consumers_scheduler`.
