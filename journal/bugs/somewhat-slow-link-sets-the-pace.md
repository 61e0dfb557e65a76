# A link that is several times slower can set the pace of exchanges

Status: fixed

- **Found by:** the fix of [the same bug for disks](somewhat-slow-machine-sets-the-pace.md)
- **Showed as:** One of eight links is 7 times slower. Four simulated shuffles take 19.4 s in place
  of 10.7, and 13.9 if it is 10 times slower. Answers are right.
- **Cause:** A link gets a verdict at 8 times, or at 5 while most readers wait for it. Below that its
  machine got a full share.
- **Fix:** A link whose fetches are 5.5 times slower *lags*, as a disk does. Its workers pass on the
  tasks that would outrun it, and nothing is named or made again. The shuffles take 13.4 s.
- **Cost:** Simulated, a healthy machine of eight that is taken to lag throughout costs the shuffles
  a quarter, and the nightly job nothing. So at most a whole eighth of the machines lag, and none of
  fewer than eight. A threshold of 4 also helped a link 5 times slower (13.4 s for 15.8), but healthy
  links have [differed that much](../sick-machines.md). It has not been measured on real machines.
- **Test:**
  `tests/scenarios/test_sick.py::test_a_link_that_is_seven_times_slower_does_not_set_the_pace_of_exchanges`
