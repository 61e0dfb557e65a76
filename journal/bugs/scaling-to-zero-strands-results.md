# `scale(0)` and then `scale(n)` loses the results that the workers wrote out

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** With no fault, held unseeded results give `ResultDiverged` after a `LocalCluster` has been scaled to no workers and back. Their spill files stay until it is closed.
- **Cause:** Each new worker gets the next number, and so a new name and spill folder (`client/local_cluster.py`, `_start_worker`).
- **Fix:** A cluster that grows first starts the workers that left spill files, under their old names. If it grows by fewer, the other files are merged into theirs (`deploy/nodes.py`, `to_resume`).
- **Cost:** Growing by fewer workers copies those results first.
- **Test:** `tests/cluster/test_draining.py::test_the_next_workers_offer_them`
