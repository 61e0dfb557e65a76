# A worker that could open no connection hung every shuffle

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** It kept its tasks for as long as the fault lasted.
- **Cause:** Failures to gather an exchange's output were answered before they were counted.
- **Fix:** Every failed fetch is counted first, so after 12 s the worker is shunned, as for other
  inputs.
- **Cost:** None.
- **Test:** `tests/core/test_held_up.py::test_a_worker_that_can_gather_nothing_is_told_to_give_up`
