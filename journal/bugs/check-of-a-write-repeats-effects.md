# The check of a write's input repeats its side effects

Status: fixed

- **Found by:** an independent test of the fix of [functions as inputs](function-hides-a-writes-input.md)
- **Showed as:** A view numbered its 40 rows from a sequence, and `to_sql(if_exists="replace")` wrote 41 to 80. A function's writes through `dblink` were made twice. Any extension in the database made every query run twice.
- **Cause:** The queries were run to see their locks, and a rollback takes back neither a sequence's step nor another connection's work.
- **Fix:** They are run only if their plans may call a function of the user's, or one like `crosstab`, and then in a read-only transaction. If that refuses them, or the database has `dblink` or a function in an untrusted language, the table's name is sought in the text of the functions and views that they name. A name that such a function builds is then unseen.
- **Test:** `tests/libraries/test_checked_queries.py`
