# Of two tasks that outgrow a worker together, one starts again

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Two tasks each write to a ledger and then grow to 300 MiB, on a node of 512 with
  two slots. The younger is ended and run again, so its line is written twice.
- **Cause:** Neither's need is known before it grows. Once both hold part of the memory, only the
  end of one frees any (`core/worker/grants.py`).
- **Fix:** Not tried yet. Running unknown tasks one at a time would leave slots idle, and deadlock
  tasks that wait for each other. Parking a waiting process's memory on disk needs swap, or
  remapping its heap onto a file under its running threads.
- **Cost:** none
- **Test:** `tests/cluster/test_strays.py::test_two_tasks_that_fit_only_one_at_a_time_each_run_once`
