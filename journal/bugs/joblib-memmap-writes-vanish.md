# joblib calls that write into a shared memory map write into copies

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** joblib's own recipe for shared output, a writable `np.memmap` given to each call,
  leaves the file all zeros, with no error or warning. joblib's default backend fills it; its
  backend for dask.distributed gives the same zeros. `da.store` into the same map is refused by
  name.
- **Cause:** `client/joblib_backend.py` (`_share`, `submit`) pickles or scatters the map by value,
  and has no check like that of `graph/hazards.py`.
- **Fix:** An argument that is mapped for writing is mapped again by a worker that sees the same
  file on the same machine (`client/shared_maps.py`). Machines don't share a file's pages, so
  another gets a read-only copy, and a write raises.
- **Cost:** On other machines, such an argument can't be used as scratch space.
- **Test:**
  `tests/client/test_joblib_calls.py::test_writes_to_a_memory_map_arrive`
