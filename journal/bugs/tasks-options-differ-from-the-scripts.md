# Some options in a `LocalCluster`'s tasks differ from the script's

Status: open

- **Found by:** an independent test of the fixes to the client
- **Showed as:** With NumPy's `RankWarning` made an error, a task returned a bad fit that the script refused. After `set_printoptions(threshold=numpy.inf)`, a task's text of an array was cut short. A cluster made within `with xarray.set_options(arithmetic_join="outer")` still gave `[nan, 3, nan]` for `[3]` after the block. Dask agrees with the script in all three. The last is new since [options were handed on](top-level-settings-miss-tasks.md).
- **Cause:** Filters of warnings are not handed on, as that [failed sound tasks](scripts-filters-fail-sound-tasks.md). `inf` is no literal, so it is dropped. Options are noted as the cluster is made, even temporary ones (system/library_options.py).
- **Fix:** None yet. Set them within the task.
- **Test:** `tests/deploy/test_library_options_gaps.py::test_a_task_answers_as_its_script_does`
