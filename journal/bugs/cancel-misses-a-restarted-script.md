# A cancellation between two runs of a script is lost

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** `cancel` exited with 0, and a script with `--restarts` then began its second run.
- **Cause:** Its driver counts as failed between runs, and a job's cancellation left failed tasks alone.
- **Fix:** It reaches the failed driver of a script that has not ended.
- **Cost:** None.
- **Test:** `tests/core/test_submitted_scripts.py::test_a_cancellation_between_two_runs_holds`
