# A worker whose preload failed ran tasks without it

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** One job mixed two answers.
- **Cause:** The error was only printed.
- **Fix:** The worker exits with status 2 and one line, before any task runs.
- **Cost:** A preload's passing fault now ends its worker.
- **Test:** `tests/cluster/test_plugins.py::test_a_worker_whose_preload_fails_is_refused_and_runs_no_task`
