# A persisted collection that was computed by a local scheduler gave its futures

Status: fixed

- **Found by:** running Dask's own tests on the cluster
- **Showed as:** `frame.persist().compute(scheduler="sync")` gave a Series of futures, with no error. 0.5 did so too. Dask raises.
- **Cause:** To Dask a future of ours is plain data, so that two with one key stay apart.
- **Fix:** A local run raises if any of its graph's values is a future.
- **Test:** `tests/client/test_collections.py::test_a_local_scheduler_refuses_a_persisted_collection`
