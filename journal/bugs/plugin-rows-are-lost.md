# Rows that a plugin has gathered are lost silently

Status: fixed

- **Found by:** moving real work to release 0.4
- **Showed as:** None of 20 rows was written if the teardown took 3.5 s at `close()`, or a later task was too large.
- **Cause:** A cluster's processes got 3 s to end, and no one kept count of teardowns.
- **Fix:** Closing waits for a worker that is tearing down. The owner gets `TeardownError` for one that could not run.
- **Cost:** Closing can take as long as the teardowns do.
- **Test:** `tests/cluster/test_teardowns.py::test_closing_waits_for_a_slow_teardown` and `::test_the_owner_hears_of_a_process_that_was_killed_before_its_teardown`
