# `to_hdf` raises under `repeatable` or `once`

Status: open

- **Found by:** an independent test of the cache
- **Showed as:** `ValueError: too many values to unpack`, before anything was written. The last release does the same.
- **Cause:** `_planned` in `dask_compat/writing/hdf.py` takes Dask's tasks apart by their shape, which is another under these annotations.
- **Test:** `tests/recall/test_old_answers.py::test_to_hdf_writes_under_the_annotation_repeatable`
