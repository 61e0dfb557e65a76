# A state disk that is nearly full for a moment fails `put` and `set` at once

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** The state disk had 2 MiB free for 3 s. Each `Queue.put` in that time raised a plain
  `ClusterError` at once, where a change should wait 10 s for room and then raise `ClusterFull`. So
  did `Variable.set`, and a user's state quota does the same.
- **Cause:** `Coordination._try` is patient only once a write has failed. `_check_room` turns the
  quota's objection into a final refusal.
- **Fix:** Any lack of room, in a quota or on the disk, now holds the step for 10 s from when it was
  first met. It then fails with `ClusterFull`.
- **Cost:** A put past a user's quota fails after 10 s, and not at once.
- **Test:** `tests/client/test_queues.py::test_a_put_with_no_room_ends_in_cluster_full`
