# A restarted scheduler forgets which teardowns were owed

Status: fixed

- **Found by:** killing the scheduler with its workers, under load
- **Showed as:** 36 of 40 rows were gone, and `unregister_worker_plugin` raised nothing.
- **Cause:** The record was only in memory.
- **Fix:** Each worker's process that owes or has lost a teardown has a row in the journal.
- **Cost:** A worker that stops in good order while its scheduler is away is reported too.
- **Test:** `tests/cluster/test_teardowns.py::test_a_restarted_scheduler_knows_which_teardowns_were_lost`
