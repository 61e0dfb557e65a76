# A resumed script removes an empty folder that its task has made

Status: open

- **Found by:** an independent test of restarted scripts
- **Showed as:** A script removed a folder, and a task made it again. The next run removed it, took the task over, and exited with 0 and no folder. Later tasks that write there fail.
- **Cause:** A task's report lists files, and making a folder is no side effect.
- **Fix:** None yet. Make the folder in the script, or in the tasks that write to it.
- **Test:** `tests/recall/test_open_restarts.py::test_an_empty_folder_that_a_task_has_made`
