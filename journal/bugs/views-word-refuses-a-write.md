# `to_sql` refuses a view that has the target's name as any word

Status: open

- **Found by:** an independent test of the fix of [views as inputs](view-hides-a-writes-input.md), which caused it
- **Showed as:** A view with `sum(paid) as revenue` can't be written to a new table `revenue` with `if_exists="replace"`: that raises `ValueError`. Nor can a view of `raw.orders` be written to `public.orders`.
- **Cause:** `reads_table` searches a view's definition for the word, with no regard to schemas or aliases.
- **Fix:** None yet. PostgreSQL lists what a view reads in `pg_depend`, and SQLite tells its authorizer.
- **Test:** `tests/libraries/test_hidden_inputs.py::test_a_views_column_may_have_the_targets_name`
