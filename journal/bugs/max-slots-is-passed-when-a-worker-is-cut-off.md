# `--max-slots` is passed while a worker is cut off

Status: fixed

- **Found by:** an independent test of takeovers
- **Showed as:** A user with a maximum of 2 ran 4 tasks.
- **Cause:** `Tenancy` counted the slots of present workers. The runs of one that has been given up
  go on until their lease ends, and were not counted.
- **Fix:** Those runs count towards their user's maximum until then.
- **Test:** `tests/core/test_lost_slots.py`
