# A moment's loss of capacity fails an exchange at once

Status: open

- **Found by:** an independent test of the core under faults
- **Showed as:** A 764 MiB rechunk runs while the worker with most room is frozen for 10 s, or while
  a spill disk is full for 8 s. It fails with `ClusterFull` within 3 s, with no wait of
  `full_timeout`, though the room comes back.
- **Cause:** `Exchanges._fail_if_too_large` compares with `cluster.capacity` as it is at that tick.
  That leaves out absent workers, and any disk that has just refused a write.
- **Fix:** not tried yet
- **Cost:** none
- **Test:**
  `tests/found/test_brief_shortage_fails_exchange.py::test_an_exchange_outlasts_the_pause_of_the_worker_with_most_room`
