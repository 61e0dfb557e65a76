# A finished task added its rows again

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** Doubled rows after a killed worker, if the `INSERT` followed a comment or `WITH`.
- **Cause:** Only a statement's first word could mark a task.
- **Fix:** Whatever is not plainly a read marks it, through SQLAlchemy or psycopg2.
- **Cost:** More results are saved.
- **Test:** `tests/task/test_statements.py`
