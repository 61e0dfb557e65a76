# A stopping worker could exit without writing its latest result

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** After SIGTERM, a worker with a healthy disk once logged "1 results unsaved". That
  run was not repeated; the test shows the same outcome on the state machine.
- **Cause:** `Departure` listed the unsaved copies again only when its list was empty. If a result
  came while the last copies on the list were already being written, the list was emptied in the
  step that allowed the exit. Busy copies were not the cause: the list waits for writes and offers.
- **Fix:** It lists again after emptying the list, until no result has come and nothing has been
  written since the last listing. That also retries small results for which there was no room to pack.
- **Cost:** One more pass over the worker's copies.
- **Test:** `tests/core/test_departure.py::test_a_result_that_comes_during_the_last_write_is_written_too`
