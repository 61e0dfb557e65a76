# A retry that takes several turns can repeat the old failure

Status: open

- **Found by:** running `python -m simulator --retries` on seeds with thin slices, 1,000,000 to 1,000,039. Three failed, as they do on 0.5.
- **Showed as:** An input raised, and its takers were retried. The input ran again and finished, but a taker failed with its first error. In the trace that was read, the takers were a gang.
- **Cause:** Not found. With the usual slices, 60 seeds were clean, so it probably needs a retry or a failure of thousands of tasks.
- **Fix:** None yet.
- **Test:** `tests/sim/test_sliced_retries.py`
