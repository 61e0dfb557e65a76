# A set of under half the cap can't be stored

Status: open

- **Found by:** an independent test of the fixes to stored values
- **Showed as:** A task that returns `set(range(3_000_000))` raises `TaskMemoryError` on a worker of
  512 MiB. It ran on 0.3.
- **Cause:** `set_tables.table_of` holds a copy of the set's table, a fresh set and a copy of that
  one's table, all at once, even for a set whose table is the usual one.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_large_set_no_longer_fits.py::test_a_set_of_under_half_the_cap_is_stored`
