# The autoscaler kept its old certificate

After the documented renewal and the old certificate's expiry, it started no worker, and jobs waited. A model-run check of autoscaling found it.

**Cause.** Only nodes followed their files. The dashboard's restart was a step in the manual; the autoscaler, `wait` and `results --follow` were forgotten.

**Fix.** `ClusterMonitor`, which all of them and `Client` use, follows the file. The manual's step is gone.

**Test.** `test_running_client_loads_its_renewed_certificate` in `tests/cluster/test_certificates.py`.
