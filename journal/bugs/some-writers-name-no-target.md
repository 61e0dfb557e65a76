# A killed script's netCDF or SQL writer spoils the rerun

Status: fixed

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** After the rerun had succeeded, its netCDF file had a chunk of the killed script's,
  and its table a further row.
- **Cause:** `to_netcdf` with `compute=False`, and `to_sql` without a ledger, name no target. So
  nothing waits for them.
- **Fix:** Targets are also sought in `once` tasks. netCDF names its file, and asks before it
  creates it. An array that is in no file system is named by its class.
- **Test:**
  `tests/libraries/test_unusual_writes.py::test_these_writers_ask_about_their_targets_too`, and
  `tests/libraries/test_later_writes.py::test_any_other_array_is_named_by_its_class`
