# A leader that had been given up led again, beside its successor

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Under the old `cluster_name` it served old values, and a lock was held twice.
- **Cause:** Nothing in etcd said that the old name had been left.
- **Fix:** A folder notes its name. Before it leads under another, it puts a mark that ends the old
  one, unless that still has a live leader.
- **Cost:** A start under a new name may wait 6 s for the old lease.
- **Test:** `tests/standby/test_founding.py::test_a_leader_that_was_given_up_does_not_serve_again`,
  `tests/standby/test_order_of_starting.py::test_a_new_name_gives_up_on_a_lost_scheduler_which_can_follow_later`
