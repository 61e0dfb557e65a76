# Tasks that run at once have one `threading.get_ident()`

Status: open

- **Found by:** an independent test of task processes and side effects
- **Showed as:** With a scratch file for each thread, most of 36 tasks returned another's data.
- **Cause:** The id is the address of the thread's record, which a fork keeps.
- **Fix:** None yet; add `os.getpid()` to such a name. A made-up id would crash `signal.pthread_kill`. Each fork could be made from a thread with a stack of its own, but must then serve from that thread.
- **Cost:** none
- **Test:** `tests/cluster/test_endings.py::test_tasks_that_run_at_once_have_different_thread_ids`
