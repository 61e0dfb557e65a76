# Under a new name, an old standby believed a worker that had been cut off

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** It led at once and gave an old value, though etcd's former mark was ahead of it.
  The standby that had joined during the cut exited.
- **Cause:** Any worker that had known this scheduler was a witness, however old its news.
- **Fix:** Schedulers enrol in etcd before they lead or follow. A folder that lacks the former
  name's mark waits for all of them, or for an operator.
- **Test:**
  `tests/core/test_election.py::test_a_worker_that_was_cut_off_hides_nobody_whom_etcd_knows`
