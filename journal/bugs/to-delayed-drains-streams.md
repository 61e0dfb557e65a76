# `Bag.to_delayed()` holds a whole generator in memory, though its one user would stream it

Status: fixed

- **Found by:** an independent test of the fixes to clients and graphs
- **Showed as:** A partition yields 400 MB of blocks to one delayed function, under a cap of 256
  MiB, and fails with `TaskMemoryError`. So do 700,000 small dicts under 640 MiB, after 27 s. 0.3
  took 0.2 s.
- **Cause:** `_to_delayed` wraps every partition in `copied`, even where it and its user become
  steps of one task and it never leaves its process. The record of changes takes more than the
  items.
- **Fix:** `to_delayed` leaves the graph as it is, and only notes the bag's name. A partition of
  that name is drained where it leaves its task.
- **Cost:** None.
- **Test:**
  `tests/client/test_bag_values.py::test_a_delayed_partition_streams_into_its_only_user`
