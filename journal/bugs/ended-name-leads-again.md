# A scheduler that is started without its cluster's present name leads beside it

Status: fixed

- **Found by:** an independent test of the fixes to state folders and standbys
- **Showed as:** a cluster goes on under a new `cluster_name`, as after a restore. A standby later
  starts with its old settings. It leads under the ended name, beside the real leader, and serves old
  values. 0.3 refused it. So it does, as in 0.3, if it starts with neither `--etcd` nor the name.
- **Cause:** any name other than the folder's counts as consent to give up its rivals. That includes
  one that etcd marks as ended (`Candidacy.saw`), and the default that stands in for a name that was
  left out (`begin_alone`). `end_former_name` takes a live leader to mean that this folder is a copy.
- **Fix:** An ended name is always refused. The default name gives no rivals up, with or without
  etcd. Any other unused name is still taken as the operator's word, as a copy needs it to be.
- **Cost:** An ended name can't be used again on that etcd.
- **Test:** `tests/standby/test_founding.py`
