# A retiring worker took a result's second copy with it

Status: fixed

- **Found by:** restarting one of a fitted model's two holders with SIGTERM
- **Showed as:** The model stayed on one machine, and a later kill failed its users with `ResultDiverged`.
- **Cause:** Policies are shown the results that lose a holder, but were not shown a retiring worker's drops.
- **Fix:** They are now.
- **Test:** `tests/scenarios/test_retiring.py::test_a_costly_result_is_back_on_two_machines_after_a_holder_retires`
