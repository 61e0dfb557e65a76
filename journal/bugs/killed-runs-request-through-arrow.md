# A killed run's request can arrive late through any client but s3fs's

Status: open

- **Found by:** reading the fix for s3fs
- **Showed as:** Not seen on a cluster. With `filesystem="arrow"`, a killed writer's connection is
  closed in order and not reset, so its kernel goes on sending.
- **Cause:** [As for s3fs](killed-runs-request-arrives-late.md). Arrow makes its sockets in C++,
  where no option reaches them. GCS's and Azure's clients are not changed either.
- **Fix:** None yet. Whoever kills a task could first set `SO_LINGER` on its sockets, through
  `pidfd_getfd`.
- **Test:** `tests/objects/test_uploads.py::test_a_killed_writer_sends_nothing_more[arrow]`
