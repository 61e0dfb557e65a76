# `--max-slots` is passed while a worker is cut off

Status: open

- **Found by:** an independent test of takeovers
- **Showed as:** A user with a maximum of 2 ran 4 tasks.
- **Cause:** `Tenancy` counts the slots of present workers. The runs of one that has been given up
  go on until their lease ends, and are not counted.
- **Fix:** None yet. Charge those runs to their user until then.
- **Test:** `tests/core/test_left_open.py`
