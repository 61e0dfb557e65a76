# A scheduler does not start, as its port has been taken

Status: fixed

- **Found by:** one failure of a test of upgrades, on a busy machine
- **Showed as:** `StartError: can't listen on port 41357`, which was the last port of that state folder's dashboard. In 9 of 48 restarts of clusters with one such folder, another had taken that port meanwhile.
- **Cause:** The dashboard took its last port even if that was now the scheduler's own. A `LocalCluster` kept its scheduler's port only while it first started, and insisted on the dashboard's at each restart.
- **Fix:** The dashboard passes over the scheduler's port. A `LocalCluster` reserves that port for life, and its dashboard moves if its own is taken.
- **Cost:** After such a move, `dashboard_link` of the cluster is out of date. The client's is right.
- **Test:** `tests/deploy/test_local_cluster.py::test_the_dashboard_leaves_its_last_port_to_the_scheduler` and `test_no_other_socket_gets_the_port_of_a_scheduler_that_is_down`
