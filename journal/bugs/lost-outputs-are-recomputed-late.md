# Lost outputs were recomputed late, on an idle fleet

Nights on separate machines found this. After 192 of 600 workers were killed, tasks waited for lost outputs for 73 s in one night and 160 s in another, while most slots were idle.

**Cause.** An output waited for its holders as long as its chain takes, and only then was the chain repeated. A lost result was also found only when its turn came to be copied.

**Fix.** A revocable output is recomputed while its holders may still return, and the queue of copies is checked when a worker leaves. [fleet-size.md](../fleet-size.md#a-lost-rack) has the figures.

**Cost.** A recomputation may be started in vain, or replace an output with a date whose holder would have returned.

**Tests.** `tests/simulation/test_lost_chains.py`.
