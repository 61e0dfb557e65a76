# A second run repeats the effect of a child that its first run had fired

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task fired a child that appended a row after 6 s, and finished. Its result was lost meanwhile, and the row was appended twice.
- **Cause:** No effect of the child was known yet, so the second run was no replay.
- **Fix:** While a child of the first run is still going, the second run is fenced as if that child had had every kind of effect. Waiting for the child gives no more, and never ends if it is a service.
- **Test:** `tests/core/test_traces.py::test_a_child_that_is_still_going_may_have_any_effect`
