# An HDF append on a tight disk ruined the file

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** `to_hdf` returned, and the older rows were zeros or unreadable.
- **Cause:** PyTables hides failed writes, and the copy was renamed over the file unchecked. No
  draft was synced either.
- **Fix:** The gate notes a failed `pwrite`, and the commit raises its error. Every draft is synced
  before its rename, and its folder afterwards.
- **Cost:** Two syncs for each file that Dask's writers put on a disk.
- **Test:**
  `tests/libraries/test_unsafe_targets.py::test_an_hdf_file_is_not_replaced_by_one_whose_writes_failed`
