# A standby on another Python is in step, and its takeover ends every worker

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A standby on Python 3.12 joins a leader on 3.11, as when standbys are upgraded
  first, and `status` calls it in step. At the takeover it refuses every worker for good. They all
  exit with status 2, and write none of their results to disk.
- **Cause:** `Follow` carries no versions, so `runtime/leading.py` can't refuse the standby by name;
  `core/scheduler/links.py` then rejects workers finally, and `runtime/worker.py` exits without
  spilling.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_standby_of_other_python_ends_workers.py::test_a_standby_on_another_python_is_refused`
