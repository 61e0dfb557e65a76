# Tasks that run at once have one `threading.get_ident()`

Status: fixed

- **Found by:** an independent test of task processes and side effects
- **Showed as:** With a scratch file for each thread, most of 36 tasks returned another's data.
- **Cause:** The id is the address of the thread's record, which a fork keeps.
- **Fix:** In each fork, Python is given the address of a copy of that record, at a place that depends on the process's id. Native calls can read the copy too. The id that set-up was given [compares equal to it](package-keeps-set-ups-thread-id.md). Serving from a new thread would lose set-up's SQLite connections and thread-local settings.
- **Cost:** `threading.get_ident` is a Python function in task processes.
- **Test:** `tests/cluster/test_endings.py::test_tasks_that_run_at_once_have_different_thread_ids`, `::test_a_forks_thread_id_works_and_unbinds_nothing_of_set_ups`
