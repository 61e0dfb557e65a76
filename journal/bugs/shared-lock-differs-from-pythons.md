# A task's child processes hang on a lock that set-up made

Status: fixed

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** A task held its module's `RLock` while its `multiprocessing` pool took it, and both waited. The pool's draws also advanced the task's counter. A `Condition` over a lock held twice was never notified, and `isinstance` did not know the lock.
- **Cause:** The stand-in that shares a lock between slots reached every fork, and had only a part of a lock's interface.
- **Fix:** A task's own forks have plain copies, as on one machine. The stand-in has the methods that a `Condition` uses, and gives the original's class.
- **Cost:** One more `getpid` for each use.
- **Test:** `tests/cluster/test_shared_locks.py`
