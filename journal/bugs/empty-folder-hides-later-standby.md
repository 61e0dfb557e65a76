# After etcd is restored, a leader's empty folder hides a standby that joined late

Status: open

- **Found by:** a reading of the roll call, while fixing it for three schedulers
- **Showed as:** a standby stops, and only then does a second join. The leader loses its disk, and
  the second takes over and acknowledges a write. etcd is restored from a backup as old as the
  stopped standby. If that one and the first leader, on an empty folder, start before the last
  leader, a variable has its old value. The last leader then exits, and keeps its work.
- **Cause:** an empty folder's answer counts in the roll call, though it can't name the standbys that
  had joined it. Only the lost disk and the last leader's folder knew of the second standby.
- **Fix:** none yet. Not counting that answer would cure it, but then no cluster that lost a disk in
  a full outage would lead again without a new `cluster_name`, and the `lose-all` fault requires that
  it does. The log and the manual say to start the empty folder last.
- **Cost:** none
- **Test:** `tests/found/test_empty_folder_hides_later_standby.py::test_an_old_standby_waits_for_one_that_joined_after_it_stopped`
