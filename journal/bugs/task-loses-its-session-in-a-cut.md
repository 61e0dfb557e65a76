# A running task or script loses its own client in a cut that its lease outlasts

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** The workers were cut off from the scheduler for 110 s, while a user's client still reached it. Their tasks ran on, but one that waited for a child then raised `SessionLost`, and so did a submitted script. The last release does that too, for a task.
- **Cause:** `client_grace` ran for every absent session while the scheduler heard from anyone.
- **Fix:** It does not run for a task's session while a worker on its machine, and in its container, is out of touch and may still be running tasks. The session's row has that place, so a restart changes nothing.
- **Cost:** The work of a task's client whose machine has vanished is kept until its lease has run out, and then for `client_grace`. A session's row in state format 6 has one more field.
- **Test:** `tests/core/test_tasks_clients.py::test_a_tasks_session_outlasts_a_cut_for_as_long_as_its_lease_does`
