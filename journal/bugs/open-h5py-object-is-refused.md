# An open h5py dataset fails as an input, or as a fetched result

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** `da.from_array(file["x"])` raised `PicklingError`, and so did fetching a task's dataset.
- **Cause:** h5py's objects refuse to be pickled.
- **Fix:** One that is open only for reading is stored as its path and name, and opened again where it is
  loaded, unless the file has changed. A task's result still stays in its process for other tasks. One that
  is open for writing, or in memory, is still refused, as HDF5 allows only one writing process.
- **Cost:** none
- **Test:** `tests/libraries/test_h5py.py`
