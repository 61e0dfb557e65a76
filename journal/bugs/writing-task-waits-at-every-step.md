# A task with effects waits 15 s at each step of growth, beside one that has stopped growing

Status: fixed

- **Found by:** an independent test of the fixes to memory for tasks with effects
- **Showed as:** On 2 GiB, after a call that took 1,400 MiB, one of 480 took 45 s beside one of 500. In the last release it took 0.5 s.
- **Cause:** Room is left for all that a larger task may yet take, and each grant began that wait afresh.
- **Fix:** A task that has rested through one whole wait is not waited for again until it grows.
- **Cost:** The first wait remains, so that call takes 16 s. Four tasks that write, grow and wait for each other take 18 s, against 1 s in the last release.
- **Test:** `tests/core/test_unfinished_effects.py::test_one_that_has_stopped_growing_is_waited_for_only_once`
