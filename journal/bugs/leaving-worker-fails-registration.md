# A worker that leaves fails `register_plugin`

Status: fixed

- **Found by:** registering and unregistering while workers were stopped
- **Showed as:** `ClusterError`, though the plugin was stored, and no check for lost teardowns.
- **Cause:** Both calls waited for an answer from every worker.
- **Fix:** One that has left is omitted.
- **Cost:** None.
- **Test:** `tests/cluster/test_teardowns.py::test_a_worker_that_is_lost_meanwhile_is_no_fault_of_a_plugins`
