# Building a graph fails while another thread imports `distributed`

Status: fixed

- **Found by:** an independent check of a record of clients' requests
- **Showed as:** In a client with several threads, `x.max()` on a Dask array raised `AttributeError: partially initialized module 'distributed.worker' has no attribute '_worker_cvar'`. It takes no fault, only another thread that is importing `distributed` for the first time. Importing it before any thread starts avoids it.
- **Cause:** `real_client_is_default`, in `dask_compat/private.py`, takes a module in `sys.modules` to be complete. Python puts it there before its body runs. Each look-up of Dask's scheduler gets there while a client is the default.
- **Fix:** `system/imports.imported` gives no module until its import has ended. The client's other look-ups had the same mistake, as for `dask.bag` and `dask.dataframe`, and use it too.
- **Cost:** None.
- **Test:** `tests/client/test_bridge_imports.py`
