# A second run brings back a variable or dataset that was removed

Status: open

- **Found by:** an independent test of [the fence on names](fence-misses-queues-and-programs.md)
- **Showed as:** A task with a large result sets a `Variable` or publishes a dataset, and a client then
  removes it. After a lost worker it is back, with no error. A task that clears an `Event` if it is
  set, and else sets it, likewise undoes its first run. 005aea11 does all three.
- **Cause:** `Authorship` lets a second run create any variable or dataset that is absent, whoever
  removed it. It asks that only of events. It notes no read of an event.
- **Test:** `tests/cluster/test_fence_gaps_in_families.py::test_names_that_another_client_removed_stay_removed`,
  expected to fail. It leaves out the event.
