# A lock that a task's thread had taken outlived the task

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Waiters hung.
- **Cause:** Only the main thread's leases were ended with a task.
- **Fix:** So are those of every thread that has ended.
- **Cost:** None.
- **Test:**
  `tests/client/test_one_lock.py::test_a_lock_passes_on_when_the_task_whose_thread_took_it_ends`
