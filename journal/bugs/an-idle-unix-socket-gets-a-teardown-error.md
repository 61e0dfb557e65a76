# A teardown beside an idle Unix socket gets an error, though it loses nothing

Status: fixed

- **Found by:** a plugin that keeps a SQLAlchemy engine on PostgreSQL's Unix socket, and appends its rows to a file
- **Showed as:** `TeardownError`, which says that several teardowns sent rows to a server. All rows were saved.
- **Cause:** The kernel gives no count of the bytes sent on a Unix socket, so an open one counted as used.
- **Fix:** The gate notes the calls that send, on any socket. The kernel's count is no longer read.
- **Cost:** What is sent through C's `stdio` is not seen.
- **Test:** `tests/cluster/test_teardown_servers.py::test_with_no_scope_a_server_hears_of_all_rows_at_once`, since a plugin with no scope now has [one teardown](../set-up-scopes.md)
