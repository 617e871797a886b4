# A worker's certificate read the metrics

**Found by** a model's reading of the code. A request to the endpoint in a unit test confirmed it.

**Cause.** The endpoint accepted every certificate of the cluster's CA. The metrics name every running job, which a worker may not list.

**Fix.** It refuses the role of workers. Accepting only the certificate in `metrics/` was rejected: the other roles can read the jobs anyway, and a scraper may use a client's. The cost was not measured.

**Test.** `test_metrics_are_served_only_to_a_peer_with_a_certificate` in `tests/unit/cluster/test_configuration.py`.
