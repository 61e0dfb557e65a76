# A link that is reset as a `once` task is sent fails that task

Status: fixed

- **Found by:** an independent test of the fixes to the scheduler's core
- **Showed as:** `KilledWorker` said that the task "may have begun", though it never reached its idle worker, which was back in 0.3 s. That took 8 of 12 such resets, and 9 of 12 on the last release.
- **Cause:** An idle worker has no lease, so `Strays.left` ends the wait for its runs at once. The task is judged for another worker before `Once.joining` can clear its record.
- **Fix:** Sending a `once` task counts as granting the lease that its worker is about to ask for. So the task is not judged until that has run out, and a worker that is back by then clears the record, as before, by its own word. Clearing it as the link closes was not safe: a truce can keep up a lease that the scheduler takes to be over.
- **Cost:** If an idle worker is really lost just then, and its end is not seen, the error comes up to `worker_timeout` later, as it does for a busy one.
- **Test:** `tests/core/test_once.py::test_it_outlasts_a_link_that_breaks_as_it_is_sent_to_an_idle_worker`
