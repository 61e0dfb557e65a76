# A teardown without rows, or one that moves or deletes objects, wipes another's rows

Status: fixed

- **Found by:** ordinary plugins against Redis, PostgreSQL, SQLite and S3, counting the rows that were left
- **Showed as:** Rows were lost and nothing was raised, in three ways. Only one process had rows, and
  another's teardown then stored an empty list under the same key. A teardown moved its object to a fixed
  key in S3, or cleared a prefix first. Or it used a database and Redis, both on Unix sockets.
- **Cause:** Only teardowns with rows were compared. Only uploads claimed a key in S3. All Unix sockets
  counted as one server, which the database's client accounted for.
- **Fix:** Every teardown with unread requests leaves a mark, and two marks are an error if either had rows.
  A copy claims its target, and a claimed object can't be deleted. Each socket's path is a server.
- **Cost:** An open Unix socket has no count of bytes sent, so even an idle one asks for a scope.
- **Test:** `tests/cluster/test_teardown_servers.py`
