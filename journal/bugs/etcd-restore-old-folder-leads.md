# After etcd was restored, an old folder could lead

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Started first, it served an old variable, a taken value and a revoked token.
- **Cause:** A scheduler asked only whether it had etcd's mark, and nothing in etcd shows a restore.
- **Fix:** Each folder notes its rivals: for a standby its leader, and for a leader the standbys
  that may have its latest marked write. A scheduler that has not been watching etcd leads only when
  its rivals, and theirs, have answered a roll call in etcd, and none has more. A new `cluster_name`
  gives them up.
- **Cost:** After a full outage, or 10 s without etcd, no one leads until the last leader and its
  standbys in step are back, or are given up.
- **Test:**
  `tests/standby/test_order_of_starting.py::test_an_old_folder_waits_for_the_last_leader_after_etcd_is_restored`,
  `tests/core/test_roll_call.py`
