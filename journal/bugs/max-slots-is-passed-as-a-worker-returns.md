# `--max-slots` was passed when a worker returned after its lease had run out

Status: fixed

- **Found by:** running again, on crowded cores, the test that found [the first such bug](max-slots-is-passed-when-a-worker-is-cut-off.md)
- **Showed as:** A user with a maximum of 2 ran 3 tasks, in 7 of 20 runs. Her two long tasks were killed
  as their worker's lease ran out, and her slots went to another worker. The first then returned, and
  started one of them again.
- **Cause:** A returning worker lists the tasks that it has queued again too. The scheduler adopted any that was
  still to do, though it had stopped counting them with the lease.
- **Fix:** If their user has a maximum, runs that were no longer counted are recalled at once, and wait for a slot.
  None of 18 runs then passed it.
- **Cost:** One round trip before such a task starts again.
- **Test:** `tests/core/test_lost_slots.py::test_a_run_whose_lease_has_ended_does_not_start_again_beyond_max_slots`
