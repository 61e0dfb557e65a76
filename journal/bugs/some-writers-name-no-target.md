# A killed script's netCDF or SQL writer spoils the rerun

Status: open

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** After the rerun had succeeded, its netCDF file had a chunk of the killed script's,
  and its table a further row.
- **Cause:** `to_netcdf` with `compute=False`, and `to_sql` without a ledger, name no target. So
  nothing waits for them.
- **Fix:** None yet.
- **Test:**
  `tests/libraries/test_later_writes_open.py::test_these_writers_ask_about_their_targets_too`
