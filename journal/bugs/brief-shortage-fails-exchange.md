# A moment's loss of capacity fails an exchange at once

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** A 764 MiB rechunk runs while the worker with most room is frozen for 10 s, or while
  a spill disk is full for 8 s. It fails with `ClusterFull` within 3 s, with no wait of
  `full_timeout`, though the room comes back.
- **Cause:** `Exchanges._fail_if_too_large` compares with `cluster.capacity` as it is at that tick.
  That leaves out absent workers, and any disk that has just refused a write.
- **Fix:** An exchange fails early only if it is too large for the room that there could be: whole
  disks, up to `spill_limit`, and the workers that left within `full_timeout`. Otherwise it waits
  for room like any job.
- **Cost:** One that is too large for a disk which others have filled fails only when that is full,
  after `full_timeout`.
- **Test:**
  `tests/cluster/test_sick_disks.py::test_an_exchange_outlasts_the_pause_of_the_worker_with_most_room`
