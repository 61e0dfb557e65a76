# After etcd is restored, a leader's empty folder hides a standby that joined late

Status: fixed

- **Found by:** a reading of the roll call, while fixing it for three schedulers
- **Showed as:** a standby stops, and only then does a second join. The leader loses its disk, and
  the second takes over and acknowledges a write. etcd is restored from a backup as old as the
  stopped standby. If that one and the first leader, on an empty folder, start before the last
  leader, a variable has its old value. The last leader then exits, and keeps its work.
- **Cause:** an empty folder's answer counts in the roll call, though it can't name the standbys that
  had joined it. Only the lost disk and the last leader's folder knew of the second standby.
- **Fix:** When a rival answers with an empty folder, or the last leader with an older one, the
  others ask up to 32 workers for the schedulers that their last leader named, and wait for those
  too. If no worker has kept running, no rule can tell this from a power cut that takes the leader's
  disk, so they [wait for an operator](../waiting-for-an-operator.md).
- **Cost:** After such a power cut, someone must run `slackwater lead`.
- **Test:** `tests/standby/test_founding.py::test_an_old_standby_waits_for_one_that_joined_after_it_stopped`
