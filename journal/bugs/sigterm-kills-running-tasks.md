# SIGTERM to the last workers killed their running tasks

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** With no other worker staying, workers exited at once, and their tasks ran again.
- **Cause:** The scheduler released a worker that had nobody to hand over to, without looking at its
  tasks.
- **Fix:** It waits for them.
- **Cost:** Stopping all workers takes as long as their tasks, up to `drain_timeout`.
- **Test:**
  `tests/core/test_retiring.py::test_the_last_worker_to_be_stopped_finishes_its_task_first`
