# A task's working folder and NumPy error settings reach another client's tasks

Status: fixed

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** After one client's task called `os.chdir` and `numpy.seterr`, another's ran in that folder, and with those settings.
- **Cause:** Clients with the same uploads and variables share task processes, and only the decimal context was watched.
- **Fix:** These are watched too, so that client then has processes of its own.
- **Cost:** A `getcwd` and a `geterr` for each task. Such a client's other processes are replaced once.
- **Test:** `tests/cluster/test_left_behind.py::test_a_tasks_setting_does_not_reach_another_client`
