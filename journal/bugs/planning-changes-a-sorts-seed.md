# Quicker planning of a read changed the order of equal keys after a sort

Status: fixed

- **Found by:** random programs over files, compared with one machine
- **Showed as:** other partitions after `set_index`, and 11,985 of 15,000 rows in other places. It was
  never released.
- **Cause:** a read's name seeds the sampling of divisions, and planning hashed other things than Dask.
- **Fix:** reads have Dask's names. Past 2,000 files a name has a mark, and Dask's is worked out when a
  seed needs it (`dask_compat/reading/planning.py`, `seeds.py`).
- **Test:** `tests/objects/test_names.py`
