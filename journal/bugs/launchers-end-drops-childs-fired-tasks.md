# A script that is cut short drops the fired tasks of one that it submitted

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A script ran `slackwater submit`. The second fired six tasks and exited with 0. The first was then cancelled or lost, and none of the six ran.
- **Cause:** A script's clients include those in its tasks, and the second's driver is a task of the first's client. So the second's clients counted as both scripts'.
- **Fix:** A client in a driver belongs to that driver's script alone (`Drivers.client_joined`).
- **Cost:** None.
- **Test:** `tests/core/test_submitted_scripts.py::test_a_script_that_is_cut_short_spares_the_fired_tasks_of_one_that_it_submitted`
