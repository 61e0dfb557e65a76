# On Python 3.14, Ctrl-C can stop a client for good

Status: fixed

- **Found by:** an independent test of the fix to `ctrl-c-leaves-a-lock-held.md`
- **Showed as:** A script caught `KeyboardInterrupt` in a loop of `submit(...).result()` and went on.
  After some tens of interrupts, no call of that client returned again.
- **Cause:** Python 3.14 (seen on 3.14.8) handles a signal after even a built-in `__enter__` has
  returned, before the `with` guards its body. So `client/replies.py` does not help there: the lock
  stays held, as in `Session.send`, and the link's thread blocks on it.
  On any version, an interrupt just after `Condition.wait` has let go of its lock comes out as
  `RuntimeError: cannot release un-acquired lock`. The client goes on after that.
- **Fix:** Replies and waits take no lock: a waiter has a `queue.SimpleQueue` of its own. The locks that
  the link's thread shares with users' threads are taken inside a `try`, by one built-in call that
  also notes that they were (`client/replies.py`). No private attribute of the standard library is used.
  The new test also found that an interrupt as `submit` ended could make an equal call wait for good.
- **Cost:** One more Python call for each use of such a lock.
- **Test:** `tests/client/test_interrupted_locks.py`, on Python 3.14
