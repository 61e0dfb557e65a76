# A retry that takes several turns can repeat the old failure

Status: fixed

- **Found by:** running `python -m simulator --retries` on seeds with thin slices, 1,000,000 to 1,000,039. Three failed, as they do on 0.5.
- **Showed as:** An input raised, and its takers were retried. The input ran again and finished, but a taker failed with its first error. In the trace that was read, the takers were a gang.
- **Cause:** The scheduler died when only one rank's inherited failure was on disk, and the retry came while its successor recovered. Ranks are retried only all together, and the other did not count, as it had not failed.
- **Fix:** A rank that has neither failed nor begun goes with those that are retried. Seeds 1,000,000 to 1,000,199 are clean.
- **Test:** `tests/sim/test_sliced_retries.py`
