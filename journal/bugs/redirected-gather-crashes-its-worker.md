# A worker crashed when a gather to disk turned from a holder

Status: fixed

- **Found by:** skewed sorts and shuffles on real processes, while spill files were damaged. It was never released.
- **Showed as:** The worker exited with a `KeyError`, in 2 of 6 jobs.
- **Cause:** A gather to disk asks its holders in turn. A request that was called off before its turn removed a link's lock that it had not yet made.
- **Fix:** The lock is made when the request is counted (`runtime/worker/transfer/shuffle.py`).
- **Test:** `tests/runtime/test_gathering.py::test_a_gather_to_disk_turns_from_a_holder_whose_turn_has_not_come`
