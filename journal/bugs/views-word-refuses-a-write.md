# `to_sql` refuses a view that has the target's name as any word

Status: fixed

- **Found by:** an independent test of the fix of [views as inputs](view-hides-a-writes-input.md), which caused it
- **Showed as:** A view with `sum(paid) as revenue` can't be written to a new table `revenue` with `if_exists="replace"`: that raises `ValueError`. Nor can a view of `raw.orders` be written to `public.orders`.
- **Cause:** `reads_table` searches a view's definition for the word, with no regard to schemas or aliases.
- **Fix:** PostgreSQL and SQLite are asked what each query reads, through `EXPLAIN`. The words of a view's text count only on other databases, or if the reader's `engine_kwargs` are out of sight, and only if the target exists.
- **Test:** `tests/libraries/test_hidden_inputs.py::test_a_views_column_may_have_the_targets_name`
