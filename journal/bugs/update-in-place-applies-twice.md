# An update of an array in place was applied twice

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** `store(from_zarr(z) + 1, z)` added two after a kill.
- **Cause:** The second run read what the first had written.
- **Fix:** A store whose sources were opened from its target is `once`. A read inside a user's
  function is not seen. At first it was also missed after `to_delayed`, `dask.optimize` or a
  dataframe, as an independent test of the clients and connectors found. Flattened and fused tasks
  are now searched too.
- **Cost:** It fails with its worker, and refuses `retries`.
- **Test:** `tests/libraries/test_unsafe_targets.py::test_an_update_in_place_runs_once`
