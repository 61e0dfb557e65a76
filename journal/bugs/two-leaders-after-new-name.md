# Going on under a new `cluster_name` gives two leaders when the lost one returns

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** An unprotected leader is lost, and the standby is started under a new
  `cluster_name`, as the log and the documents advise. The old leader's machine comes back, and its
  service starts as before. Both lead. Clients with the usual list of addresses reach either at
  random: one lock is held twice, and a variable gives its old value.
- **Cause:** The old name's mark stays in etcd, and nothing there says that it was given up
  (`core/scheduler/succession.py`, `runtime/standby.py`). Only a peer that has met the new instance
  and its successor fences a scheduler (`core/scheduler/links.py`).
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_two_leaders_after_new_name.py::test_a_leader_that_was_given_up_does_not_serve_again`
