# The lock of a thread that outlived its task was held twice

Status: fixed

- **Found by:** freezing a worker on which a task had left a writer thread, and thawing it once another had the lock
- **Showed as:** The two holders' lines alternated in one file. It was in no release.
- **Cause:** A lock taken during a task passed on when its worker had no run left to fence. A worker's lease stops only runs, so the thread went on.
- **Fix:** Before a task ends, it tells the scheduler of each lock that its threads keep. A thread that gets one later does so before using it. Such a lock is then like any client's. Fencing only the task's own thread would be simpler, but would strand the locks of thread pools and coroutines.
- **Cost:** One round trip for each such lock.
- **Test:** `tests/client/test_lock_leases.py::test_a_thread_that_outlives_its_task_keeps_its_locks_while_its_worker_is_frozen`
