# A chain that is cut between tables believes a wrong `meta`

Status: open

- **Found by:** the fix for [cut chains](cut-chain-pickles-what-was-passed-on.md)
- **Showed as:** A column holds objects whose `__getstate__` drops a field, but its `meta` says that it holds numbers or text. After two steps, each with a table of its own, the field is gone. One machine keeps it, and so did 0.5. With `object` in the `meta` it is kept.
- **Cause:** The cut is planned before any partition exists, so it goes by `meta`.
- **Fix:** None yet. To cut after no user's function would leave a star join over `from_map` reloading its tables.
- **Test:** `tests/libraries/test_what_pickles_leave_out.py::test_a_frame_with_two_tables_keeps_a_field_that_is_not_pickled`
