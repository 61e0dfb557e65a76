# A standby's folder from 0.3 leads with old values when it is upgraded onto an empty etcd

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The standby is started before the last leader. It serves values that were replaced
  after it stopped, and lacks later work.
- **Cause:** Such a folder names no rivals, so its roll call waited for no one, and etcd had no mark.
- **Fix:** It waits. Neither the folder nor etcd can say how many schedulers there were, so
  `--former-schedulers N` does. Once N have answered, the one with the latest work leads.
- **Cost:** An upgrade that also replaces etcd or the `cluster_name` needs that flag once. So does the
  restore of a backup that 0.3 made of a folder with standbys.
- **Test:** `tests/standby/test_founding.py::test_the_standby_waits_for_the_last_leader`
