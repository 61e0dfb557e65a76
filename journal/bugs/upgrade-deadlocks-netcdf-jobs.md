# `to_netcdf` jobs from 0.2 deadlocked after an upgrade

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Two tasks each held one of xarray's locks and waited for the other, keeping their
  slots.
- **Cause:** 0.2 stored those locks as plain tokens, which now lock the whole cluster. xarray takes
  combined locks in the order of their addresses, which differs between processes. Any two combined
  locks of a user's could do the same.
- **Fix:** Combined locks of the cluster are taken in the order of their names.
- **Cost:** The netCDF tasks of such an old job take turns across the cluster.
- **Test:**
  `tests/serialization/test_locks.py::test_locks_of_the_cluster_are_combined_in_the_order_of_their_names`
