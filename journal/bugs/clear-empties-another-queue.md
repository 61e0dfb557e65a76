# `shared --clear` empties another queue than the one named

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** With `Queue('2027')` and `Queue(2027)` in use, `slackwater shared --clear 'queue
  2027'`, exactly as listed, deletes the values of the other one. Names that differ only in quotes
  do the same.
- **Cause:** `cli/shared.py` compares names without their quotes, and takes the first match, even if
  a later one is exact.
- **Fix:** An exact name wins. A name without its quotes is taken only if one thing has it;
  otherwise the command lists the choices.
- **Cost:** none
- **Test:** `tests/client/test_queues.py::test_clear_takes_the_exact_name`
