# A task that fits is refused for a few MiB that earlier tasks left

Status: fixed

- **Found by:** a run of CI
- **Showed as:** A task of 200 MiB raised `TaskMemoryError` on a worker of 256 MiB, where it usually finishes.
- **Cause:** A task got a new process only if over a 32nd of the usable memory had been left in its own. There that is 6.95 MiB, and about 7 had been left, with under 1 to spare. This was inferred from readings in 24 runs that passed.
- **Fix:** It also gets one if it would fit without what was left, from 1 MiB up, and has had no side effect.
- **Cost:** A task that outgrows its worker by a little may start again before it fails.
- **Test:** `tests/core/test_admission.py::test_a_little_that_was_left_behind_does_not_keep_a_task_from_fitting`
