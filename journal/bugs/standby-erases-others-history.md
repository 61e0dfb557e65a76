# A standby overwrites another cluster's folder if that holds only a history

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A scheduler's folder has a history of jobs, but no dataset, user or task. Started
  with `--etcd` under the name of a cluster that has a leader, it is not refused, and its whole
  history is deleted without a word.
- **Cause:** `_DATA` in `runtime/standby.py` leaves out the history's shelves, so the folder counts
  as empty.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_standby_erases_others_history.py::test_a_folder_with_only_a_history_is_not_overwritten`
