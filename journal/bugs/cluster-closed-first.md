# A client waited ten minutes for a `LocalCluster` that had been closed

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `result()` and later computations hung.
- **Cause:** The client took it for a broken link.
- **Fix:** Closing a cluster closes the clients that were given it.
- **Cost:** None.
- **Test:** `tests/client/test_ending_waits.py::test_closing_a_cluster_ends_its_clients_waits`
