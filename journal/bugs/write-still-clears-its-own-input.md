# Some writes still clear their own input

Status: fixed

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** A Zarr store was all NaN, with no error, after `persist()` and `mode="w"`, or if
  only one side named the endpoint. `read_sql_table` with `if_exists="replace"` left 0 of 40 rows.
  `overwrite=True` removed a frame's files and then failed, if it was optimized, came through a bag
  or an array, or was read as text, ORC or HDF.
- **Cause:** The check sees neither fused expressions, graphs of other collections nor unfinished
  futures. It compares endpoints as they were typed, and `to_sql` has none.
- **Fix:** One walk finds Dask's readers in expressions, layers and tasks alike, for Parquet, Zarr
  and SQL. Servers are compared by the addresses that their clients use. Unfinished futures are
  waited for.
- **Test:** `tests/libraries/test_unusual_writes.py::test_a_frames_input_is_not_cleared` and the
  three that follow it
