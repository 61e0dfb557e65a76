# After a power cut, a large fleet was idle for half a minute

Status: fixed

- **Found by:** killing 1,008 workers and their scheduler, and starting them all again
- **Showed as:** Almost no task ran for about 30 s after every worker was back, and the log spoke of lost leases.
- **Cause:** A jury whose members had ended could not be fenced. So every old worker had to be seen to have ended, 16 at a time.
- **Fix:** A juror that has ended [counts as fenced](../truces.md#after-a-power-cut).
- **Test:** `tests/core/test_truces.py::test_after_a_power_cut_the_end_of_most_jurors_frees_every_workers_tasks`
