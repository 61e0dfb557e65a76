# `to_hdf5` raises PicklingError

Status: fixed

- **Found by:** a search for other readers and writers that take a relative path
- **Showed as:** `array.to_hdf5(path, "/x")` raised on a cluster, as it does on dask.distributed.
- **Cause:** Dask opens the file and gives its datasets to the tasks, and h5py's objects can't be pickled.
- **Fix:** The arrays are persisted, and the caller's process writes them a chunk at a time. An h5py
  dataset that a program passes to `store` is still refused with that error.
- **Cost:** The cluster holds the whole arrays, and all of the data passes through the client.
- **Test:** `tests/libraries/test_relative_paths.py::test_arrays_are_written_to_hdf5`
