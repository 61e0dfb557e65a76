# `to_sql` with a relative SQLite path writes in the workers' folder

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** The client's working folder is not the workers'. `to_sql("t", "sqlite:///r.db")`
  returns with no error, and the table is in the workers' folder. `to_npy_stack` raises
  `FileNotFoundError`. The SQL, HDF and `npy` readers, and `to_hdf`, have the same fault.
  dask.distributed does the same with SQLite and `npy` stacks.
- **Cause:** These put the path into their tasks as it was given. Writers that use fsspec make it
  absolute.
- **Fix:** Dask's SQL and HDF task functions are sent with the client's working folder, and join the
  path to it. `npy` stacks get absolute paths as their graphs are built, while a client is the
  default (`dask_compat/relative_paths.py`). Users' own functions still run in the worker's folder,
  since the client's may not exist there.
- **Cost:** Workers must see these files at the client's absolute path.
- **Test:** `tests/libraries/test_relative_paths.py` (its HDF tests run only if PyTables is installed)
