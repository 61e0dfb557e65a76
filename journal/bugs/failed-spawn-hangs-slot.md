# One failed start of a task process hung its slot

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After ENOENT, EAGAIN or EMFILE the worker took tasks and never ran them.
- **Cause:** The OSError was only logged.
- **Fix:** A start is tried again every 0.5 s. If the worker can't even open a process's gate, it ends.
- **Cost:** none
- **Test:** `tests/cluster/test_plugins.py::test_a_worker_outlasts_a_time_when_no_process_can_be_started`
