# A new worker's processes each keep their own copy of pandas and Dask

Status: fixed

- **Found by:** adding up an idle worker's memory after a small dataframe job. Release 0.5 does the same.
- **Showed as:** Four slots held 600 MiB of a 2 GiB cap, so results spilled that much sooner.
- **Cause:** Its first processes each imported the libraries. It then built a template that had them, but kept those processes.
- **Fix:** The client says which libraries are coming, and a new worker imports them once, before its first task: see [Imports ahead](../imports-ahead.md). It then holds 202 MiB. On a worker that had run a task before, such processes are replaced like those that leak, before anything is spilled for a task.
- **Test:** `tests/core/test_processes.py::test_a_new_worker_imports_what_is_expected_once_and_its_tasks_wait_for_that`
