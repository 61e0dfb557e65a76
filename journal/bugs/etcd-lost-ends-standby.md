# After etcd's data was lost, the standby was refused as another cluster's

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** It exited with status 2.
- **Cause:** The leader founded a cluster with a new id.
- **Fix:** A folder keeps its cluster's id.
- **Cost:** none
- **Test:** `tests/found/test_etcd_lost_ends_standby.py`
