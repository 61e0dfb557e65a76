# After a takeover, the cache found results whose files had been deleted

Status: fixed

- **Found by:** an independent test of takeovers
- **Showed as:** 27 of 30 cached results failed with `DataLost`, beside a job of 150,000 chunks.
- **Cause:** A restart rebuilds a batch's forgotten tasks as saved, and forgets them again only a
  slice at a time.
- **Fix:** Of an earlier scheduler's results, the cache finds only those that it keeps itself.
- **Test:** `tests/recall/test_after_a_restart.py`
