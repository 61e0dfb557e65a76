# A bag's items were copied at the moment when they were yielded

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Lists that a generator filled afterwards arrived empty, and rows that shared a
  table got a copy each.
- **Cause:** Draining took a deep copy of each item, for the sake of generators that reuse one.
- **Fix:** The items are kept as they are, and their changes are recorded and replayed for the next
  task (`dask_compat/partitions.py`). That is exact for a task that looks at each item as it comes,
  or at all of them in the end. One that looks back at earlier items meanwhile sees their last
  state.
- **Cost:** Draining walks each item, as copying it did.
- **Test:** `tests/client/test_bag_iterators.py::test_items_that_change_after_they_are_yielded`
