# Tasks inherited a lock that a thread of set-up held

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Every task that took the lock hung.
- **Cause:** The base was forked while its thread held the lock.
- **Fix:** A fork waits up to 5 s for other threads' locks to be free, and frees in the child any that are still held.
- **Cost:** A search of the heap when a base with threads is forked.
- **Test:** `tests/cluster/test_plugins.py::test_a_lock_that_a_thread_of_set_up_holds_is_free_in_tasks`
