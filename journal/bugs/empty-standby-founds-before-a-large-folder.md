# An empty standby founded the cluster while the real folder was being opened

Status: fixed

- **Found by:** an independent test of takeovers
- **Showed as:** Clients found no datasets. The real scheduler exited, and its message suggested an
  empty folder.
- **Cause:** A folder answered the roll call only after its journal had been checked, and an empty
  one waited 2 s.
- **Fix:** A scheduler says in etcd that it is opening a folder. Nobody founds a cluster meanwhile,
  and no empty folder does beside one with data. The message now says that the folder may be the
  only copy.
- **Test:** `tests/standby/test_doubt.py`
