# A costly result did not get its second copy back

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After one holder's clean restart, a fitted model stayed on one machine for good.
- **Cause:** `safeguard` saw a costly result only when it was made.
- **Fix:** It remembers each, and counts the copies of 128 of them in every cycle.
- **Cost:** None.
- **Test:**
  `tests/core/test_second_copies.py::test_a_costly_result_gets_a_second_copy_each_time_that_it_loses_one`
