# No one could stop a second run whose client had gone

Status: fixed

- **Found by:** a test of stopping runaway jobs
- **Showed as:** A second run that never ended kept its slot for an hour after its client closed or
  restarted. `status` showed nothing running, and `slackwater cancel` said that the job had finished.
- **Cause:** Such a run is [left to finish](../stopping.md), but only running jobs could be cancelled.
- **Fix:** `status` counts the runs that go on after their job has ended, and `cancel` stops them.
  Calling that job running again would have changed its history.
- **Test:** `tests/client/test_cancelling.py::test_an_operator_stops_the_second_run_of_a_client_that_has_gone`
