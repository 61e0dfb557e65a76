# The search for updates in place was slow, or never ended

Status: fixed

- **Found by:** an independent test of the fixes to the clients and connectors
- **Showed as:** 300 partitions that shared a table of 4,000 records took 4.6 s more of the client's
  processor to write. `store` hung if a delayed call was given a `DataArray` with a coordinate named
  `array`.
- **Cause:** The table was searched again for each task. The coordinate was taken for one of
  xarray's wrappers, and it holds itself.
- **Fix:** `Finder` remembers containers, so that search takes 0.05 s. Labelled arrays are not
  unwrapped.
- **Cost:** none
- **Test:**
  `tests/libraries/test_updates_in_place.py::test_a_table_that_tasks_share_is_searched_once` and
  `test_a_coordinate_named_array_is_not_taken_for_a_wrapped_array`
