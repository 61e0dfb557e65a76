# A leader waits for ever for a silent standby that it had gone on without

Status: open

- **Found by:** an independent test of the fixes to state folders and standbys
- **Showed as:** the standby's machine falls silent. The leader acknowledges writes alone, and
  `status` shows no standby in step. Within the next 30 s the leader is restarted, or pauses for 5 s
  and loses its lease. No one leads again until the standby is back or the cluster is renamed. The
  manual says that it waits only for standbys in step, and 0.3 led again within 2 s.
- **Cause:** `Heirs.joined` in `core/scheduler/roll_call.py` keeps a standby as a rival for as long
  as its link is open, and `Term.beat` closes a silent link only after `LOST_BEATS`. The leader goes
  on sending it writes meanwhile, so it can't be sure that the standby lacks the marked one.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_leader_waits_for_lost_standby.py::test_an_unprotected_leader_restarts_while_its_standby_is_silent`
