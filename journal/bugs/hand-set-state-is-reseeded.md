# A generator whose state had been restored by hand was seeded afresh in each fork

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** MT19937 and SFC64 gave other numbers in each slot and on each run.
- **Cause:** Only PCG64 and Philox have a part of their state that drawing leaves, and the others
  always passed for unseeded.
- **Fix:** For the others, the seed's stream is replayed in search of the generator's next numbers,
  for up to 2²⁶ of them.
- **Cost:** Up to half a second for each such generator, when a parent of task processes is made.
- **Test:** `tests/task/test_seeds.py`
