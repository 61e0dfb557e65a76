# A job that is steadily redone fails, if a worker that it never used keeps restarting

Status: open

- **Found by:** an independent test of the core
- **Showed as:** A job lost its 16-slot machine, and one slot began to redo its 140 parts of 5 s each. Another user's data filled over 60% of the cluster, and an idle worker was restarted 24 times. After 600 s the job raised `ClusterFull`, for "inputs that are lost as fast as they are made again". It had redone 119 parts, and lost none of them. Without the restarts it ended after 701 s.
- **Cause:** `Setbacks` counts the loss of any worker against every job that has redone something since the last loss. It does not ask whether the job lost anything, and redone work is not progress to it.
- **Fix:** None yet. Count a setback only if the loss undid work of that job.
- **Test:** `tests/core/test_wide_and_redone_work.py::test_a_job_is_redone_though_a_worker_that_it_never_used_keeps_restarting`
