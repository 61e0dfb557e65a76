# A script that starts over reads the lost run's rows through a view

Status: open

- **Found by:** an independent test of restarted scripts
- **Showed as:** A script read a count through a PostgreSQL view, truncated the view's table, and had a task insert the count plus one. After a restart it started over and exited with 0, and the count had gone up twice.
- **Cause:** `tables_read_by` in `task/effects/statements.py` gives only the names in a query's text.
- **Fix:** None yet. It is a gap in [the check for reads before a clearing](starting-over-reads-the-lost-runs-output.md).
- **Test:** `tests/recall/test_lost_output_reused.py::test_a_table_that_is_read_through_a_view_is_kept`
