# One thread's `compute` diverted the others to its cluster

Status: fixed

- **Found by:** an independent test of dataframes and the client
- **Showed as:** While a thread called `side.compute`, a quarter of the main thread's puts, and a
  sixth of its computes, went to that cluster.
- **Cause:** `compute`, `persist` and `as_current` made their client the default of the whole
  process.
- **Fix:** The current client, and the Dask settings that go with it, are context variables
  (`dask_compat/local_config.py`).
- **Cost:** Each `dask.config.get` makes two more Python calls. A thread that starts inside
  `as_current` no longer gets that client, as on Dask.
- **Test:** `tests/client/test_several_clients.py::test_a_compute_does_not_divert_other_threads` and
  `test_as_current_is_local_to_its_thread`
