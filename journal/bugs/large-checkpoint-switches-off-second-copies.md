# One large checkpoint switched second copies off for every user

Status: fixed

- **Found by:** an independent test at the system's limits
- **Showed as:** After a checkpoint of 30,000 results, `safeguard` overran at every try, and another
  user's result was lost with its only worker.
- **Cause:** It was shown 20,000 of them at once, and as many again after each overrun.
- **Fix:** Checkpointed and costly results count towards a cycle's 4,000. A policy that overruns is
  shown a quarter as many, and regains its share slowly.
- **Test:** `tests/core/test_copies_apart.py`
