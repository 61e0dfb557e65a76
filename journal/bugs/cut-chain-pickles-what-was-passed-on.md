# A chain that is cut between tables loses what a pickle leaves out

Status: open

- **Found by:** an independent test of the clients
- **Showed as:** An object whose `__getstate__` drops a field goes through two delayed steps, each with a shared table of its own. The last step finds the field gone. One machine keeps it, and so did 0.5, which ran the chain as one task. A result with two users loses it in both versions.
- **Cause:** Every result is pickled, and a chain is now [cut between tables](../several-tables.md) whose sizes are unknown.
- **Fix:** None. The cut is planned before the object exists, and nothing shows whether a dropped field matters: most are caches, which must be dropped. To keep such results in their process would bring back the thrashing that the cut ended.
- **Test:** `tests/libraries/test_what_pickles_leave_out.py::test_a_chain_with_two_tables_keeps_a_field_that_is_not_pickled`
