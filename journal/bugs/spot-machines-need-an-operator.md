# A lost or broken machine hung or failed a night until an operator came

Status: fixed

- **Found by:** running workers with process ids of their own, as on spot machines
- **Showed as:** `da.store` failed with `HolderSilent`. A job waited for ever for an unseeded result. One node without its mount failed most tasks, despite `retries=5`.
- **Cause:** Only the sight of a process's end freed a lock or ended a wait. A retry went to the idlest worker, which was the one that failed at once.
- **Fix:** See [machines that never return](../lost-machines.md).
- **Cost:** A holder that is away for over `holder_timeout` now fails what needs it, until it returns.
- **Test:** `tests/core/test_lost_machines.py::test_the_wait_for_a_holder_ends_and_its_late_return_is_still_of_use`
