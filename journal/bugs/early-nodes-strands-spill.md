# `nodes` with no name, started before its last start has exited, strands that one's results

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** With the scheduler away, `nodes --spill-dir D` gets SIGTERM and is started again at once. The old worker writes out its results and exits at its `drain_timeout`. The new one has made another file, and never offers them. The same happens beside a worker of 0.3.
- **Cause:** A worker waits only for a file whose noted owner has its name (`runtime/worker/spill/spill_claims.py`, `claim`). These names hold a process id, and 0.3 noted no owner.
- **Fix:** A worker that would make a new file waits first for any worker in that folder that is leaving. A worker of 0.3 gives no sign of that, so the upgrade steps say to wait for its exit.
- **Cost:** A new worker in a shared folder may wait for another's `drain_timeout`.
- **Test:** `tests/deploy/test_nodes.py::test_its_worker_opens_the_file_that_the_last_one_wrote`
