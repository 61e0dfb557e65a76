# After etcd's data was lost, the standby was refused as another cluster's

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** It exited with status 2.
- **Cause:** The leader founded a cluster with a new id.
- **Fix:** A folder keeps its cluster's id.
- **Cost:** none
- **Test:** `tests/standby/test_handing_over.py::test_the_standby_follows_its_leader_after_etcd_is_emptied`
