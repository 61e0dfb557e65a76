# xarray 2026.12's locks could not be loaded in a task

Status: fixed

- **Found by:** running the tests on Python 3.14, with the newest libraries
- **Showed as:** `TypeError: initialise() takes from 1 to 2 positional arguments`, for a lock that a program made, or that was copied or plainly pickled. Ordinary netCDF reads and writes worked.
- **Cause:** Its `SerializableLock` gained the argument `reentrant`, and its locks for HDF5 and netCDF use it. Our constructor did not pass it on, and our way of sending a library's lock dropped it.
- **Fix:** Both keep it, and the holder of such a lock of the cluster may take it again. A library's own lock never becomes the cluster's, however it is copied.
- **Test:** `tests/serialization/test_locks.py`
