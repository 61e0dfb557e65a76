# A teardown's upload hides an unknown server with the same port number

Status: fixed

- **Found by:** reading how a teardown's servers are counted
- **Showed as:** Teardowns upload to S3, and also write one fixed key through an unknown client, to another host on the same
  port, such as 443. Only the last one's rows stay under that key, as on two Dask workers, and nothing is raised.
- **Cause:** Servers were counted by port.
- **Fix:** They are counted by port and client. The gate knows a client by the code that called `connect`, and the two
  HTTP libraries whose requests are read name their own connections.
- **Options that lost:** Counting by address would raise for ordinary uploads, since S3 has many addresses.
- **Cost:** One call to the gate for each HTTP response.
- **Test:** `tests/cluster/test_teardown_servers.py::test_with_no_scope_a_server_hears_of_all_rows_at_once`, since a plugin with no scope now has [one teardown](../set-up-scopes.md)
