# `to_hdf` raises under `repeatable` or `once`

Status: fixed

- **Found by:** an independent test of the cache
- **Showed as:** `ValueError: too many values to unpack`, before anything was written. The last release does the same.
- **Cause:** `_planned` in `dask_compat/writing/hdf.py` takes Dask's tasks apart by their shape, which is another under these annotations.
- **Fix:** It goes by a task's last argument, and not by its function, which the annotation wraps. `repeatable` is now refused with its reason, as for the other writers that add rows.
- **Test:** `tests/recall/test_old_answers.py::test_to_hdf_writes_once_and_refuses_to_be_repeatable`
