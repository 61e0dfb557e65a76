# A second run is stopped if its first replaced an older netCDF or GDAL file

Status: fixed

- **Found by:** the work on [updates of files](second-run-updates-a-file-again.md)
- **Showed as:** `DataLost` after a lost worker, for a task with a large result that wrote over an older file with `netCDF4`, `to_netcdf` or rasterio. Likewise in a third run. The file is unharmed.
- **Cause:** These libraries open a file to see its format before they replace it, and that counts as reading it for an update.
- **Fix:** A second run [rewrites nothing](../replays.md) now. It writes a stand-in.
- **Test:** `tests/task/test_replay.py::test_it_gives_the_same_value_and_leaves_later_work_alone`
