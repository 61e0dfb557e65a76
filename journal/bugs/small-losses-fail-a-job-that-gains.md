# A job that is steadily redone fails after twenty small losses

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** In a crowded cluster, one slot was redoing a job's 140 lost parts of 5 s each. Another worker restarted 24 times, and lost a part or two each time. After 600 s the job raised `ClusterFull`, though it had gained throughout and was near its end.
- **Cause:** `Setbacks` counts losses, however small and however long ago. It never looks at how much is left to redo.
- **Fix:** The count of setbacks begins anew whenever the job has fewer tasks left than at any time since its first loss.
- **Test:** `tests/core/test_wide_and_redone_work.py::test_a_job_that_gains_more_than_each_loss_takes_is_not_failed`
