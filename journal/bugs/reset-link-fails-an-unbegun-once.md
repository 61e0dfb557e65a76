# A link that is reset as a `once` task is sent fails that task

Status: open

- **Found by:** an independent test of the fixes to the scheduler's core
- **Showed as:** `KilledWorker` said that the task "may have begun", though it never reached its idle worker, which was back in 0.3 s. That took 8 of 12 such resets, and 9 of 12 on the last release.
- **Cause:** An idle worker has no lease, so `Strays.left` ends the wait for its runs at once. The task is judged for another worker before `Once.joining` can clear its record.
- **Fix:** Not tried. A run that was sent after its worker's last lease had ended has not begun, so its record could be cleared as the link closes.
- **Cost:** None.
- **Test:** `tests/core/test_once.py::test_it_outlasts_a_link_that_breaks_as_it_is_sent_to_an_idle_worker`
