# A `LocalCluster` takes a running cluster's scheduler file

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** With `SLACKWATER_SCHEDULER_FILE` set, other clients reached the local cluster, and after it closed they reached none.
- **Cause:** It took every setting from the environment.
- **Fix:** It takes `scheduler_file` and `etcd` only from its own arguments, `config` included.
- **Cost:** A program that relied on those variables must pass the values.
- **Test:** `tests/deploy/test_local_cluster.py`
