# After etcd is restored, an old standby leads without asking the other standby

Status: fixed

- **Found by:** an independent test of the fixes to state folders and standbys
- **Showed as:** of three schedulers, the leader loses its disk and one standby stops. The other
  takes over and acknowledges a write. etcd is then restored, and the first is started on an empty
  folder, as the log advises. If the old standby starts before the last leader, it leads, and a
  variable has its old value. The manual says that they may start in any order.
- **Cause:** a standby noted only its leader as a rival (`Standby._copy` in `runtime/scheduler/failover/standby.py`). It
  learnt of other standbys from that leader's answer, and an empty folder's answer names none.
- **Fix:** The leader sends its standbys the list of its other standbys, with the snapshot and at
  each change, and they note those as rivals too. One that joins after a standby has stopped is
  still unknown to it: see [empty-folder-hides-later-standby](empty-folder-hides-later-standby.md).
- **Cost:** One more message on a standby's link.
- **Test:** `tests/standby/test_founding.py::test_an_old_standby_waits_for_the_other_though_their_leader_lost_its_disk`
