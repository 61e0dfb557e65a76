# Ctrl-C left a lock held, and `release()` did not free it

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** About one interrupt in a hundred, in a loop of `with lock:`, left the lock held
  until the client closed.
- **Cause:** The request was posted before the `try` that takes it back, and the lease was noted
  after it. `release` forgot the lease before it settled it. An interrupt could also leave a
  reply's condition locked, or the link marked as woken, and then the client stopped for good.
- **Fix:** The receipt is known before the request is posted, and one `try` covers each whole call.
  The client's conditions are locked and unlocked by built-in code (`client/replies.py`).
  An interrupt just before `release` begins leaves the lock held, and `release()` frees it.
  That was not enough on Python 3.14: see `ctrl-c-stops-a-client-on-3-14.md`.
- **Cost:** none
- **Test:** `tests/client/test_interrupted_locks.py`
