# Parquet with an Arrow filesystem object takes a relative path from the worker's folder

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** `dd.read_parquet("data", filesystem=pyarrow.fs.LocalFileSystem())` silently gave the rows of the worker's folder `data`, and `to_parquet` overwrote the file there and left the client's as it was. Without such a folder both raise `FileNotFoundError`. `xr.open_zarr(zarr.storage.ZipStore(relative))` also looks in the worker's folder.
- **Cause:** Dask makes the path absolute only through fsspec's own local filesystem, and `dask_compat/relative_paths.py` does not cover this case.
- **Fix:** `read_parquet` and `to_parquet` make the path absolute if the file system is Arrow's local one. So does a Zarr `ZipStore` when it is sent.
- **Cost:** none
- **Test:** `tests/libraries/test_arrow_paths.py::test_read_parquet_reads_where_the_client_means`
