# A forked child's client hung

Status: fixed

- **Found by:** an independent test of dataframes and the client
- **Showed as:** A child's new client waited for ever on data that its parent had persisted, or at
  its first `await`.
- **Cause:** It waited for threads that only the parent has: that of the parent's link, and an idle
  one of the pool that fetches results.
- **Fix:** A child does not wait for its parent's session, and starts with a new pool and a new lock
  on the default clients.
- **Cost:** If the parent's tasks have not reached the scheduler yet, the child's call fails.
- **Test:** `tests/client/test_several_clients.py::test_a_forked_child_can_have_a_client`
