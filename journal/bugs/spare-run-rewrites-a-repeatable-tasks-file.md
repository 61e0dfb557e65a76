# A spare run rewrote a `repeatable` task's file while others read it

Status: fixed

- **Found by:** an independent test of second runs
- **Showed as:** Later tasks, and the client, counted fewer rows in a finished file than it had.
- **Cause:** A `repeatable` task has no fence. After a loss its takers wait for the second run, but nothing waits for a spare one.
- **Fix:** It gets no spare run.
- **Test:** `tests/scenarios/test_spare_runs.py::test_a_part_with_a_side_effect_is_not_made_again`
