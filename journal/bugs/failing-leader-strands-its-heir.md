# A leader with a failing disk hands over to a standby that then waits for it

Status: fixed

- **Found by:** an independent test of the fixes to state folders and standbys
- **Showed as:** the leader's disk takes no writes, and the standby is restarted. The leader hands
  over, as the standby has every acknowledged write and a good disk. The standby then waits for the
  old leader's answer for as long as that disk fails, and no one leads. On 0.3 it took over at once.
- **Cause:** `Term.beat` hands over to a standby that `brought` the marked write. That one has had
  no snapshot, which waits for the leader's disk, so it called the roll. The old leader has started
  again, and answers nothing while `_open_journal` in `runtime/scheduler/start.py` waits for its disk.
- **Fix:** The leader vouches at once for a standby that brings the marked write and that its disk
  already names as a rival. That one then believes etcd, as after a snapshot. The leader hands over
  to no other standby that has had no snapshot.
- **Cost:** none
- **Test:** `tests/standby/test_handing_over.py::test_a_standby_that_has_restarted_takes_over_from_a_failing_disk`,
  `tests/core/test_roll_call.py`
