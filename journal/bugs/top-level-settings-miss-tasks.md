# Options at the top of a script miss the tasks of its `LocalCluster`

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** After `xarray.set_options(arithmetic_join="outer")`, a task gave `[3]`, where one machine and Dask gave `[nan, 3, nan]`. Likewise for pandas, NumPy's printing, `decimal.DefaultContext` and warnings that were made errors.
- **Cause:** Dask's local workers run the script's top level again. Ours were given only `dask.config`.
- **Fix:** A `LocalCluster` notes these options as it is made, and task processes set them as each library is imported.
- **Cost:** Filters of warnings, options that are no literals, and other libraries' options [still stay behind](tasks-options-differ-from-the-scripts.md).
- **Test:** `tests/deploy/test_library_options.py::test_a_scripts_options_reach_its_tasks`
