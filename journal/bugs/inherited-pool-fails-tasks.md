# A plugin that loads a large table through SQLAlchemy fails each process's first query

Status: fixed

- **Found by:** a plugin that reads 120 MiB from PostgreSQL, and keeps its engine for tasks
- **Showed as:** `OperationalError: server closed the connection unexpectedly`.
- **Cause:** Its size makes it the worker's, and a fork finds the pooled connection closed.
- **Fix:** A fork drops the connections that its pools have inherited.
- **Cost:** A driver's own pool or connection still fails, with a note: it needs a small plugin of its own.
- **Test:** `tests/libraries/test_set_up_pools.py`
