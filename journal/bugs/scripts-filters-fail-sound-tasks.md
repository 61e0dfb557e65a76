# A script's warning filters fail sound tasks of its `LocalCluster`

Status: fixed

- **Found by:** an independent test of the fixes to the client
- **Showed as:** A script imported a module that warns, and then called `simplefilter("error", UserWarning)`. Its task failed on that import. With `ConvergenceWarning` made an error, a task's `cross_val_score(n_jobs=2)` on joblib's `multiprocessing` backend raised `PicklingError`. Both work on Dask, and did here before [filters were handed on](top-level-settings-miss-tasks.md).
- **Cause:** A task's imports come after the filters, where the script's came before. A library's category is stood in for by a `_ByName` class, which `pickle` can't find (system/library_options.py).
- **Fix:** Filters are no longer handed on, which leaves [the older difference](tasks-options-differ-from-the-scripts.md).
- **Test:** `tests/deploy/test_library_options_gaps.py::test_a_scripts_filter_fails_no_sound_task`
