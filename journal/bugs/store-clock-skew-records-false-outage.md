# A fast clock recorded an outage

A model-run check of the stores and the operator's tools found this. With one store's clock 30 s ahead, a healthy job had an
outage.

**Cause.** The store compared its own time with a point that another had dated.

**Fix.** It measures its lead over the slowest store, with one more request per observation, and subtracts that. Observing while
no job runs was tried first, and failed for a store that had just started. After a full restart, that store misses an outage that
is shorter than its lead. The cost was not measured.

**Test.** In `tests/unit/monitoring/test_observer.py`.
