# A second run is stopped if its first replaced an older netCDF or GDAL file

Status: open

- **Found by:** the work on [updates of files](second-run-updates-a-file-again.md)
- **Showed as:** `DataLost` after a lost worker, for a task with a large result that wrote over an older file with `netCDF4`, `to_netcdf` or rasterio. Likewise in a third run. The file is unharmed.
- **Cause:** These libraries open a file to see its format before they replace it, and that counts as reading it for an update.
- **Fix:** Not tried. The gate sees that look as it does a real read, and ignoring both would repeat updates silently. Remove the old file first, or annotate the task `repeatable`.
- **Cost:** None.
- **Test:** `tests/task/test_fenced_formats.py`
