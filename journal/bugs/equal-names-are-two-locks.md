# Equal names were two locks

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `Lock(7)` and `Lock(np.int64(7))` were held at once, and queues and variables split
  likewise.
- **Cause:** Names went by their `repr`.
- **Fix:** They go by that of the plainest equal value (`client/labels.py`). Stored names with
  NumPy's integers or strings are converted as they are read.
- **Cost:** A value that 0.3 stored under an enum's member, a named tuple, a bool or a whole float
  is no longer found by that name.
- **Test:** `tests/client/test_one_lock.py::test_equal_names_are_one`
