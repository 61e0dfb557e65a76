# A stored set may iterate in another order than on one machine

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A task that lists a set which an earlier task had shrunk. The order is the same on
  every cluster.
- **Cause:** Loading builds the set afresh, in a table of another size.
- **Fix:** If pickle would build another table, the set is stored with what each slot holds, and
  loading writes that table through `ctypes` (`serialization/set_tables.py`). So later additions and
  `pop` also act as on one machine. Each member must then be found, or the set is built as usual, as
  where strings hash otherwise. The table is no part of a result's meaning, and tasks of earlier
  releases leave it out. This covers members that are numbers, strings, times, paths, and
  tuples or frozen sets of those. [Other objects](set-of-instances-changes-order.md) may hash by address or refer
  back to their set, and an empty set starts afresh, as before.
- **Cost:** A byte for each slot, and a list of the members while it is stored or loaded. A million strings
  took 0.8 s more to store and 2.7 s to load, on a busy machine.
- **Test:** `tests/serialization/test_views.py::test_a_set_keeps_its_order`,
  `test_a_stored_set_goes_on_as_the_original_would`
