# A failed name look-up ended a worker as it reconnected

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** With `--host NAME`, it exited with all that it had in memory.
- **Cause:** The name was resolved at each connection, outside any handler.
- **Fix:** It is resolved once, at the start.
- **Cost:** none
- **Test:**
  `tests/cluster/test_wrong_starts.py::test_a_worker_reconnects_while_its_own_name_does_not_resolve`
