# A task that a client holds may not write while its dropped parent runs

Status: fixed

- **Found by:** an independent test of the latest fixes, which compared them with the release
- **Showed as:** A task gave its child's future to a client in a `Variable`, and was dropped while
  it still ran. The child's `to_parquet` raised `ClusterError`.
- **Cause:** `_submitters` in `clients/writers.py` stops at a fired task, but not at one that
  another client holds.
- **Fix:** A child needs no unwanted parent if anything but a task's client holds it, or holds a
  task that waits for it. Firing is one such hold.
- **Test:**
  `tests/libraries/test_guards_of_writes_open.py::test_a_child_that_a_client_holds_may_write_after_its_parent_is_dropped`
