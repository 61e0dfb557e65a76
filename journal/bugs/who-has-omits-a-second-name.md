# `who_has` leaves out one of two names for a result

Status: fixed

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** Given the futures of a persisted collection and of its second `persist`, `who_has` lists only the later keys, so looking up the others raises `KeyError`. 0.3 gave both the same keys.
- **Cause:** `who_has` in the client keeps one key for each result's id.
- **Fix:** `who_has` and `has_what` list each of a result's keys.
- **Cost:** None.
- **Test:** `tests/client/test_whose_future.py::test_who_has_lists_both_a_persisted_array_and_its_second_persist`
