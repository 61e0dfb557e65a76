# A restarted script skips its writers if it clears through a driver that is not watched

Status: fixed

- **Found by:** reading what a script's driver is told
- **Showed as:** A script cleared a server's data over a plain socket, and a task filled it. The next run cleared it again, took the task over, and exited with 0.
- **Cause:** Redis's and MongoDB's clients, psycopg 3 and PyMySQL without SQLAlchemy, `aiohttp`, and boto3 for services other than S3, are not seen in a script. Nothing tells their reads from their changes.
- **Fix:** A TCP connection that no hook reads counts as a change to any table or service, in a script and in its tasks. The script then fails before it connects.
- **Test:** `tests/recall/test_removals.py::test_a_table_that_the_script_clears_over_a_bare_socket_is_never_left_empty`
