# A joblib call with many views of one memory map runs out of descriptors

Status: fixed

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** An argument holds more views of a writable `np.memmap` than a worker may open files, as `list(table)` can. The call gets `OSError: Too many open files` when it opens files of its own. 0.3 ran it.
- **Cause:** `SharedMap.open` in client/shared_maps.py maps the whole file again for each view, and each map keeps a descriptor. Once none is left, the other views silently become read-only copies.
- **Fix:** A file's views share one map, for as long as any is in use.
- **Cost:** None.
- **Test:** `tests/client/test_joblib_calls.py::test_a_call_that_takes_a_maps_rows_can_open_files`
