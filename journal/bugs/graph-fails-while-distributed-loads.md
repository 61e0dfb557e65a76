# Building a graph fails while another thread imports `distributed`

Status: open

- **Found by:** an independent check of a record of clients' requests
- **Showed as:** In a client with several threads, `x.max()` on a Dask array raised `AttributeError: partially initialized module 'distributed.worker' has no attribute '_worker_cvar'`. It takes no fault, only another thread that is importing `distributed` for the first time. Importing it before any thread starts avoids it.
- **Cause:** `real_client_is_default`, in `dask_compat/private.py`, takes a module in `sys.modules` to be complete. Python puts it there before its body runs. Each look-up of Dask's scheduler gets there while a client is the default.
- **Fix:** Not tried. Get the two names with an `import` statement, which waits for the other thread, or take a missing name to mean that there is no real client yet.
- **Cost:** None.
- **Test:** `tests/client/test_bridge_imports.py::test_a_graph_is_built_while_distributed_is_half_imported`
