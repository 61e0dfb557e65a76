# A standby's folder from 0.3 leads with old values when it is upgraded onto a restored etcd

Status: fixed

- **Found by:** a reading of a fix
- **Showed as:** etcd is restored from a backup, and the folders are upgraded. The standby is started
  first, and serves a dataset that was replaced after it stopped, even with `--former-schedulers 2`.
  The last leader then exits, and says that it has work that the standby lacks.
- **Cause:** Such a folder names no rivals, and `Candidacy.obstacle` waits for unnamed ones only if
  etcd has no mark. A restored etcd has an old one, which the standby has reached.
- **Fix:** `--former-schedulers` counts whatever etcd holds. The operator must give it, as neither a folder from 0.3 nor etcd shows the restore.
- **Cost:** An upgrade step.
- **Test:** `tests/standby/test_founding.py::test_the_standby_waits_for_the_last_leader_on_a_restored_etcd`
