# "No majority of stores" was shown while commits continued

A model-run night on 72 machines found this. The notice lasted for 107 s after 192 workers were killed, although all stores ran and 300,000 tasks committed.

**Cause.** A store reports `catching up` instead of `ready` after a failed write or 3 s between two of its probes of a majority, until its next complete repair. That keeps an operator from stopping another store too early.
It serves meanwhile, but the check for a majority counted it as failed. The later notice named that state for one store; that overload delayed the probes of two is an inference. The same check ends a client's reads of a job, and lets `recover` proceed.

**Fix.** The status says that such a store only repairs. It counts towards a majority and is not reported as down. Its state stays `catching up`, and changes of the membership still wait for it.

**Cost.** `status` shows a repairing store in its table of nodes, but no longer in a notice.

**Test.** `tests/faults/test_repairing_stores.py`.
