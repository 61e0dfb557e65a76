# A restart runs finished tasks again for a task that has been cancelled

Status: fixed

- **Found by:** the record checker, in an independent test of the core
- **Showed as:** A finished future is cancelled, and so is a task that waits for it. After a restart
  of the scheduler, that task's other inputs, which had finished and been released, run again and
  repeat their side effects.
- **Cause:** An inherited cancellation is not journalled, and `Lifecycle._inherit_failures_again`
  started only from tasks that failed. So the task was needed again until it was found to be doomed.
- **Fix:** It starts from cancelled results too.
- **Cost:** none
- **Test:** `tests/client/test_reach_of_cancel.py::test_a_cancelled_tasks_other_input_does_not_run_again`
