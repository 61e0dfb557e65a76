# A task's pandas options and Dask settings reach another client's tasks

Status: open

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** After one client's task called `pandas.set_option` and `dask.config.set`, another's read those values. A task that takes another client's unpicklable result runs in its process, and so gets its working folder and other settings too.
- **Cause:** Clients with the same uploads and variables share task processes, and these settings are not watched.
- **Fix:** None yet. Imports, clients within tasks and `system/arithmetic.py` change them too, so watching them plainly would give most clients processes of their own. Next: note only changes that a user's code makes. Meanwhile, set them in a `with` block.
- **Test:** `tests/cluster/test_left_behind.py::test_a_tasks_setting_does_not_reach_another_client`, `::test_a_working_folder_does_not_come_with_an_unpicklable_result`
