# A shuffle of saved blocks gets no error while every worker is full

Status: fixed

- **Found by:** an independent test of the fixes to the scheduler's core
- **Showed as:** An exchange waited past `full_timeout` with no `ClusterFull`. This was seen in the scheduler's engine, and not tried on a cluster.
- **Cause:** An exchange that waits for workers to fetch its blocks is not runnable, so `Capacity` does not see that it lacks room. `Lifecycle.fetching` lists such exchanges.
- **Fix:** `Capacity` counts such an exchange as short of room, and fails it with the tasks that are.
- **Cost:** None.
- **Test:** `test_it_fails_if_no_worker_has_room_for_the_block` in `tests/core/test_saved_blocks.py`
