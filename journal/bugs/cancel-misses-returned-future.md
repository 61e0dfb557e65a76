# Cancelling a future that a task has returned does not stop it

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task returns the future of a long task that it has submitted. `cancel` or
  `restart` marks that future as cancelled, but its task runs on, and keeps its slot.
- **Cause:** `Intake` lets only the session that submitted a task cancel it. That is the task
  process's client, so the user's cancellation only releases it.
- **Fix:** A client's `cancel` and `restart` also reach what its tasks have submitted.
- **Cost:** none
- **Test:** `tests/client/test_reach_of_cancel.py::test_a_returned_future_can_be_stopped`
