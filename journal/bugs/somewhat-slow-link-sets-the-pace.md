# A link that is several times slower can set the pace of exchanges

Status: open

- **Found by:** the fix of [the same bug for disks](somewhat-slow-machine-sets-the-pace.md)
- **Showed as:** One of eight links is 7 times slower. Four simulated shuffles take 19.4 s in place
  of 10.7, and 13.9 if it is 10 times slower. Answers are right.
- **Cause:** A link gets a verdict at 8 times, or at 5 while most readers wait for it. Below that its
  machine gets a full share.
- **Fix:** Not tried. On real machines all readers' rates fall together in an exchange, so the
  simulator can't show whether a lower threshold is safe: see [sick machines](../sick-machines.md).
- **Cost:** none
- **Test:**
  `tests/scenarios/test_sick.py::test_a_link_that_is_seven_times_slower_does_not_set_the_pace_of_exchanges`
