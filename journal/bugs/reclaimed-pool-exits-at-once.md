# Workers that all got SIGTERM did not wait for their replacements

Status: fixed

- **Found by:** a test of operating 0.4
- **Showed as:** They exited at once with status 0, and a published dataset was lost, though
  replacements came 3 s later.
- **Cause:** With no other worker, the scheduler let a stopping one go.
- **Fix:** It [uses its notice](../using-the-notice.md), and exits with status 3 if results were
  left.
- **Cost:** The last worker takes `drain_timeout` to stop, unless it gets SIGUSR1.
- **Test:** `tests/cluster/test_notice.py::test_a_whole_pool_waits_for_its_replacement`
