# A worker with its own process ids counted its neighbours' memory

Status: fixed

- **Found by:** a trial of operating the cluster
- **Showed as:** The worker was "running", and failed `1 + 1` with `ClusterFull` or `TaskMemoryError`.
- **Cause:** Version 1's `cgroup.procs` leaves out processes of other namespaces, so the worker took a
  shared group for its own, and charged all of it to its cap. Version 2 lists them as 0.
- **Fix:** In a namespace, a version 1 group is believed only if it is the top of what is mounted, as
  a container's is. Comparing the group's counters with the worker's own was set aside: they are not
  read at one instant, so it would need a tolerance.
- **Left:** Two namespaces inside one version 1 container still look like that container.
- **Test:** `tests/cluster/test_machines.py::test_a_version_1_cgroup_is_believed_only_if_it_hides_no_one`
