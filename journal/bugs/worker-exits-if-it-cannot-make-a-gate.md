# A worker exited if it could not make a new process's gate

Status: fixed

- **Found by:** `test_a_task_waits_for_an_upload_that_the_disk_refuses`, which hung in 1 run of 30
- **Showed as:** "can't start a task process", and the worker ended, with all its results. It took a limit on the size of files, or a lack of descriptors, just as a process was due.
- **Cause:** Starting the program was tried again, but making its shared page, its bell or a fork's socket was not.
- **Fix:** That is tried again at each tick. Orders for the process, and for its parent, wait in order meanwhile (`backlog.py`).
- **Test:** `tests/cluster/test_plugins.py::test_a_worker_outlasts_a_time_when_it_cannot_make_a_gate`
