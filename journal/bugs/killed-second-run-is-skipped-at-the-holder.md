# A second run that was killed is not repeated if it falls to the original's holder

Status: fixed

- **Found by:** the fix of a related bug, in a test of the scheduler alone
- **Showed as:** A result's worker is given up, and its task starts again elsewhere. That run's worker dies, and the first returns. The result is ready with no further run, though the task's files may be half written. It takes no restart of the scheduler.
- **Cause:** `Outcomes.start` finishes a task that is placed on a worker which has its result, even if a run of it is unfinished.
- **Fix:** The task is sent to the holder, which runs it, keeps its copy, and reports the new checksum in `Returned.made`.
- **Earlier:** not tried. A run on that worker would replace the original, which may be the only copy of what a user has seen. So it has to go to another worker, or the worker has to keep both.
- **Cost:** none
- **Test:** `tests/core/test_rerun_across_restart.py::test_an_original_waits_if_its_second_run_was_cut_off_with_the_scheduler`
