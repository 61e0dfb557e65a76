# A task's pandas options and Dask settings reach another client's tasks

Status: fixed

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** After one client's task called `pandas.set_option` and `dask.config.set`, another's read those values. A task that takes another client's unpicklable result runs in its process, and so gets its working folder and other settings too.
- **Cause:** Clients with the same uploads and variables share task processes, and these settings were not watched.
- **Fix:** Options that differ from the library's defaults are watched too, but for Slackwater's own, so imports change nothing. A process in which one has changed [refuses other clients' tasks](visited-module-loses-its-setting.md).
- **Cost:** A few microseconds for each task, once pandas or Dask is imported. A client whose task leaves an option set shares no process. Other libraries' settings are not watched.
- **Test:** `tests/cluster/test_left_behind.py::test_a_tasks_setting_does_not_reach_another_client`, `::test_a_working_folder_does_not_come_with_an_unpicklable_result`
