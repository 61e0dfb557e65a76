# A job that was steadily redone failed, if a worker that it never used kept restarting

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A job lost its 16-slot machine, and one slot began to redo its 140 parts of 5 s each. Another user's data filled over 60% of the cluster, and an idle worker was restarted 24 times. After 600 s the job raised `ClusterFull`, for "inputs that are lost as fast as they are made again". It had redone 119 parts, and lost none of them. Without the restarts it ended after 701 s.
- **Cause:** `Setbacks` counted the loss of any worker against every job that had redone something since the last loss. It did not ask whether the job lost anything, and redone work is not progress to it.
- **Fix:** A setback is only a loss of that job's own needed results. [Small losses still count](small-losses-fail-a-job-that-gains.md).
- **Test:** `tests/core/test_wide_and_redone_work.py::test_a_job_is_redone_though_a_worker_that_it_never_used_keeps_restarting`
