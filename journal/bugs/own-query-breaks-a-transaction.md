# The query for volatile functions breaks a task's transaction

Status: fixed

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** `SET TRANSACTION ISOLATION LEVEL ...; SELECT count(*) ...` raised in a task, as did `ROLLBACK TO s; SELECT count(*) ...` after an error. The last release ran both.
- **Cause:** `_may_call_writer` in `task/effects/databases.py` sends its own query first, in the user's transaction.
- **Fix:** No query goes before a text of several statements. Its calls count as ones that may write.
- **Test:** `tests/recall/test_plain_programs.py::test_a_task_sets_its_isolation_in_the_statement_that_reads`
