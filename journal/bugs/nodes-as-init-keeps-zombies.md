# `nodes` as a container's first process collects zombies

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Five tasks that crash after starting a program leave 15 zombies under `nodes`, for
  as long as it runs. They count against a container's limit of processes. `worker` in that place
  leaves none.
- **Cause:** `deploy/supervisor.py` waits only for the children that it started.
- **Fix:** `nodes` and `up` reap every child that has ended.
- **Cost:** none
- **Test:** `tests/deploy/test_nodes.py::test_nodes_reaps_the_orphans_that_it_is_given`
