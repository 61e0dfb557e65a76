# A second run brings back a variable or dataset that was removed

Status: fixed

- **Found by:** an independent test of [the fence on names](fence-misses-queues-and-programs.md)
- **Showed as:** A task with a large result sets a `Variable` or publishes a dataset, and a client then
  removes it. After a lost worker it is back, with no error. A task that clears an `Event` if it is
  set, and else sets it, likewise undoes its first run. 005aea11 does all three.
- **Cause:** `Authorship` let a second run create any variable or dataset that is absent, whoever
  removed it. It asked that only of events. It noted no read of an event.
- **Fix:** When anyone else replaces or removes a family's value, that is journalled with the family,
  whose second run is stopped before it creates the name again. Reading an event counts as reading a
  variable does.
- **Cost:** 8 bytes in the journal for each such name and task. `DataLost` for a second run that finds
  its event still set, and clears it.
- **Test:** the cases `deleted`, `replaced_and_deleted`, `unpublished` and `toggle` in
  `tests/cluster/test_fenced_families.py`
