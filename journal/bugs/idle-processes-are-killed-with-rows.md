# Idle processes were killed with unwritten rows

Status: fixed

- **Found by:** an independent test of task processes and side effects
- **Showed as:** After a clean close, a file that a module kept open had none of its 100 rows, and no exit handler had run. Threads and programs that finished tasks had left writing were killed on an idle cluster.
- **Cause:** Only a process that owed a teardown was closed in order, and used ones were replaced just to share libraries.
- **Fix:** An idle process that has run a task joins its threads, runs its own exit handlers and closes its files. None is replaced for libraries.
- **Cost:** The first processes keep their own imports, about 106 MiB each with pandas, until memory is wanted. A thread that never ends delays its process's end by 10 s.
- **Test:** `tests/cluster/test_endings.py::test_an_idle_process_ends_as_python_does`
