# An empty standby founds the cluster if etcd is the last to start

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A scheduler that ran alone is started first with `--etcd`, an empty standby a
  second later, and etcd is ready 4 s after that. In 4 of 5 trials the empty one leads and serves an
  empty cluster, with no datasets or users. The one with the data exits with status 2 as another
  cluster's, and does so at every later start.
- **Cause:** `vacant_since` in `runtime/standby.py` runs while etcd can't be reached, so the head
  start of `core/scheduler/succession.py` is over before anyone can campaign.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_empty_standby_founds_cluster.py::test_the_folder_with_data_founds_the_cluster`
