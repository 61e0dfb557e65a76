# One long task had a healthy worker called slow

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After 60 sleeps of 0.15 s, one of which took 6 s, `status` and the next job's
  report said that the worker's tasks took 37 times as long as elsewhere.
- **Cause:** One task of ten times its longest sibling was taken as proof.
- **Fix:** Such a task still keeps others from its worker for a while, and `status` says just that.
  The worker is called slow once its next task is slow too.
- **Cost:** a worker that really is slow is labelled so one task later
- **Test:**
  `tests/scenarios/test_sick.py::test_a_worker_is_called_slow_by_its_second_slow_task_and_not_by_one_long_task`
