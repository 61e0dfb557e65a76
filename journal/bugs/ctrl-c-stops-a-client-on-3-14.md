# On Python 3.14, Ctrl-C can stop a client for good

Status: open

- **Found by:** an independent test of the fix to `ctrl-c-leaves-a-lock-held.md`
- **Showed as:** A script caught `KeyboardInterrupt` in a loop of `submit(...).result()` and went on.
  After some tens of interrupts, no call of that client returned again.
- **Cause:** Python 3.14 (seen on 3.14.8) handles a signal after even a built-in `__enter__` has
  returned, before the `with` guards its body. So `client/replies.py` does not help there: the lock
  stays held, as in `Session.send`, and the link's thread blocks on it.
  On any version, an interrupt just after `Condition.wait` has let go of its lock comes out as
  `RuntimeError: cannot release un-acquired lock`. The client goes on after that.
- **Fix:** None yet. The link's thread could take no lock that a user's thread takes, and hand
  replies over through `queue.SimpleQueue`.
- **Cost:** none
- **Test:** In `tests/client/test_interrupted_locks.py`, the two tests that no reply is left locked
  are expected to fail on Python 3.14. `test_an_interrupt_strands_no_lease[release]` hangs there
  of this bug, so it runs only on the other versions.
