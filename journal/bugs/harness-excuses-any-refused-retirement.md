# The fault harness excused any refused retirement beside actors, and a link that was timed too late

Status: fixed

- **Found by:** an independent review of the checks
- **Showed as:** Nothing failed. In a run with actors, `retire` could have failed for any reason. And a link that was timed as sick only after its suspension was allowed the shorter proof.
- **Cause:** The first went by the kind of run, and the second by the time of the second run.
- **Fix:** The refusal must name an actor on that worker. The link must be timed as sick in the 3 s before its suspension.
- **Test:** `tests/faults/test_checks.py::test_only_an_actor_or_another_fault_keeps_a_worker`, and `test_a_link_must_be_timed_as_sick_when_it_is_suspended`
