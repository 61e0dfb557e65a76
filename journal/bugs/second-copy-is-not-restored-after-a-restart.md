# A small held result stays on one machine if its other copy was lost with the scheduler

Status: fixed

- **Found by:** a check of the promises under load, with single kills half a minute apart
- **Showed as:** A worker and the scheduler are killed together. Another worker is killed 30 s later, and a small published frame, whose source had been refreshed, fails with `ResultDiverged`.
- **Cause:** `safeguard` looks at a held result when it is made or loses a copy. A new scheduler had seen neither.
- **Fix:** At the end of recovery, every held result that a worker has counts as weakened.
- **Cost:** one pass over the inventories' keys at a restart
- **Test:** `tests/cluster/test_held_results.py`
