# A hung scheduler kept a worker's capacity for ever

**Found by** the simulator's P5 check, with seed 7201977, the only failure in 2,500. A scheduler died without closing its connections, as if it were paused.
Another took over its partition, but the audits waited without end beside the only worker of the second failure domain, which was idle.

**Cause.** A grant times out after 0.5 s without an answer, and any `Demands` or `Dispatch` counted as the answer, even one that was sent before the grant arrived.
If the grant still admitted its demand, the worker sent no new one, and only sending started the timer. The hung scheduler stayed first in line.

**Fix.** The timer runs whenever the chosen scheduler holds a grant that admits its demand. A live scheduler always fills such a grant or lets it lapse.

**Cost.** No further message while the schedulers respond. Not measured.

**Tests.** `test_grant_times_out_although_a_message_has_crossed_it`, and the seed in `test_seed_that_once_failed_passes`.
