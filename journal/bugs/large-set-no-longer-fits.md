# A large set needs four times its table to be stored

Status: fixed

- **Found by:** an independent test of the fixes to stored values
- **Showed as:** A task that returns `set(range(3_000_000))` on a 512 MiB worker raises
  `TaskMemoryError`. It worked in 0.3.
- **Cause:** `table_of` compared a copy of the set's table with a copy of a fresh set's. Loading held
  two tables.
- **Fix:** A table is read a part at a time, and a large set is always stored with it, so there is
  nothing to compare. Loading frees the first table before it makes the second, and keeps the first
  if it is already right.
- **Cost:** A byte for each slot of every set with more than 65,536 slots, and the time to read them.
- **Test:** `tests/serialization/test_sets.py::test_a_large_set_needs_no_second_table`,
  `tests/serialization/test_stored_objects.py::test_a_set_of_under_half_the_cap_is_stored`
