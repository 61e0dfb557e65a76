# A killed run's request can arrive late through any client but s3fs's

Status: fixed

- **Found by:** reading the fix for s3fs
- **Showed as:** Not seen on a cluster. With `filesystem="arrow"`, a killed writer's connection is
  closed in order and not reset, so its kernel goes on sending.
- **Cause:** [As for s3fs](killed-runs-request-arrives-late.md). Arrow makes its sockets in C++,
  where no option reaches them. GCS's and Azure's clients were not changed either.
- **Fix:** The gate gives a connection of Arrow's or of an HTTP client's a linger of 0 at a task's
  first send ([no others](finished-task-loses-what-it-sent.md)), and
  takes that back as it is closed or the task ends. So only a death drops what is unsent, whoever
  causes it. `pidfd_getfd` would have missed deaths by a lease, or with the worker. A task's
  programs are left as they are, since one may end without closing.
- **Test:** `tests/task/test_killed_senders.py`
