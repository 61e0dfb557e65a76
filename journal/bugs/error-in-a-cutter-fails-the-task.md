# A large group-by of Arrow's floats raised, where one machine answers

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** `ArrowInvalid: Cannot yet unify dictionaries with nulls`, if the keys had both NaN and nulls.
- **Cause:** The batches' keys were grouped as several chunks, and only two kinds of error left a task whole.
- **Fix:** The keys are one chunk. Any error in a cutter leaves its task whole, unless it is for memory or a file.
- **Test:** `tests/batches/test_exact.py::test_an_error_in_a_cutter_leaves_its_task_whole`
