# With Arrow's file system, `overwrite=True` cleared the working folder, or the folder being read

Status: fixed

- **Found by:** an independent test of the fixes to clients
- **Showed as:** `to_parquet('.', filesystem=LocalFileSystem(), overwrite=True)` deleted the working folder's files, which Dask refuses. So it did with a folder that the same frame reads.
- **Cause:** [The fix of relative paths](arrow-filesystem-reads-workers-folder.md) made the path absolute, and Dask's checks compare paths as they were typed.
- **Fix:** Both checks are made first, on the resolved paths.
- **Cost:** none
- **Test:** `tests/libraries/test_arrow_paths.py`
