# A fired task's write is refused once its submitter's future is dropped

Status: fixed, and never released

- **Found by:** an independent test of recent fixes
- **Showed as:** Nothing was written, and nobody held a future that could say so.
- **Cause:** A task counted as unwanted if any task above it was.
- **Fix:** That line ends at a task that was fired and forgotten.
- **Test:** `tests/libraries/test_unusual_writes.py::test_a_fired_task_writes_though_its_submitter_is_no_longer_wanted`
