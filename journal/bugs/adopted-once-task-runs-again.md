# A `once` task that was found running after a `retry` could start again unasked

Status: fixed

- **Found by:** the simulator, `--teams --seed 500035`
- **Showed as:** A script's driver was sent to a frozen worker, given up and retried. The worker thawed and ran it, and that run was adopted. When the worker was lost, the task was sent again with no `retry`, and the script failed with a restart to spare.
- **Cause:** `retry` clears the record that a task has begun, and adopting a run did not make it again.
- **Fix:** Adopting a run of a `once` task or a rank records where it runs.
- **Cost:** One fact in the journal for such a run.
- **Test:** `tests/core/test_once.py::test_one_that_is_found_running_after_a_retry_is_known_to_have_begun`
