# A paused standby takes one member's word that etcd has not gone back

Status: fixed

- **Found by:** an independent test of the fixes to saved state and rights
- **Showed as:** A standby and one of etcd's three members were paused for 4 s, and a variable was
  confirmed meanwhile. The leader was lost, and the other two members came back from snapshots. The
  standby led with no roll call, and gave the old value.
- **Cause:** `Tethers.has_run_since` is content with any one member, which may have missed the mark.
- **Fix:** At least half of the members must have kept running, so that one of them is in every
  majority, and none of those may have a later mark in its own copy. If more restart just as the
  leader is lost, the standby waits for the leader.
- **Test:** `tests/standby/test_one_tether.py`
