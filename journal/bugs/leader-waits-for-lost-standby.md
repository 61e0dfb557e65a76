# A leader waits for ever for a silent standby that it had gone on without

Status: fixed

- **Found by:** an independent test of the fixes to state folders and standbys
- **Showed as:** the standby's machine falls silent. The leader acknowledges writes alone, and
  `status` shows no standby in step. Within the next 30 s the leader is restarted, or pauses for 5 s
  and loses its lease. No one leads again until the standby is back or the cluster is renamed. The
  manual says that it waits only for standbys in step, and 0.3 led again within 2 s.
- **Cause:** `Heirs.joined` in `core/scheduler/leadership/roll_call.py` kept a standby as a rival for as long
  as its link was open, and `Term.beat` closes a silent link only after `LOST_BEATS`. The leader went
  on sending it writes meanwhile, so it could not be sure that the standby lacked the marked one.
- **Fix:** When the leader stops waiting for a silent standby, it holds back that link's writes and
  makes one more, so the standby is no longer a rival. Once the standby is heard again, the leader
  notes it on disk and then sends what it has held back. The link stays, so no snapshot is needed.
- **Cost:** A standby that has been silent for 3.5 s can't take over until the leader has heard it
  again, even if the cluster was idle.
- **Test:** `tests/standby/test_handing_over.py::test_an_unprotected_leader_restarts_while_its_standby_is_silent`,
  `tests/standby/test_order_of_starting.py::test_a_standby_that_was_silent_is_a_rival_again_before_it_can_take_over`
