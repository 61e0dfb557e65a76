# Once etcd's data is gone, standbys are refused as another cluster's

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** etcd loses its data, and the last leader is started first, as documented. Its
  standby, which was in step, exits with status 2: its folder has data that is not the cluster's.
  The same happens by itself if etcd comes back empty while both run. The cluster stays unprotected
  until someone empties that folder.
- **Cause:** `runtime/standby.py` draws a new cluster number whenever etcd has no mark, and
  `core/scheduler/succession.py` compares only the latest.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_etcd_lost_ends_standby.py::test_the_standby_follows_its_leader_after_etcd_is_emptied`
