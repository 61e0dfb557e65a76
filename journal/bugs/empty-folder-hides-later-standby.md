# After etcd is restored, a leader's empty folder hides a standby that joined late

Status: open

- **Found by:** a reading of the roll call, while fixing it for three schedulers
- **Showed as:** a standby stops, and only then does a second join. The leader loses its disk, and
  the second takes over and acknowledges a write. etcd is restored from a backup as old as the
  stopped standby. If that one and the first leader, on an empty folder, start before the last
  leader, a variable has its old value. The last leader then exits, and keeps its work.
- **Cause:** an empty folder's answer counts in the roll call, though it can't name the standbys that
  had joined it. Only the lost disk and the last leader's folder knew of the second standby.
- **Fix:** In part. When an empty folder answers, the others ask up to 32 of the workers that they
  know for the schedulers that their last leader named, and wait for those too. It remains if none
  of those workers has kept running. Then the stopped standby's folder, etcd and the empty folder
  are byte for byte what a power cut that takes the leader's disk leaves, after which the cluster
  must lead again (the `lose-all` fault). No rule can tell the two apart. The log and the manual say
  to start the empty folder last.
- **Cost:** Up to 3 s more before a scheduler leads, if an empty folder has answered.
- **Test:** `tests/standby/test_founding.py::test_an_old_standby_waits_for_one_that_joined_after_it_stopped`
