# A paused standby takes one member's word that etcd has not gone back

Status: open

- **Found by:** an independent test of the fixes to saved state and rights
- **Showed as:** A standby and one of etcd's three members were paused for 4 s, and a variable was
  confirmed meanwhile. The leader was lost, and the other two members came back from snapshots. The
  standby led with no roll call, and gave the old value.
- **Cause:** `Tethers.has_run_since` is content with any one member, which may have missed the mark.
- **Fix:** None yet. A majority would include one that has it. But a takeover would then wait for
  the leader if two members restart in turn as it is lost.
- **Test:** `tests/standby/test_one_tether.py`
