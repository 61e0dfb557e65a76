# SIGTERM killed a worker's script and long tasks after 60 s

Status: fixed

- **Found by:** running the Kubernetes recipe's commands as an operator would
- **Showed as:** Replacing a script's worker failed the night. Scaling in failed a `once` task of 80 s.
- **Cause:** The 60 s of `drain_timeout` ended the wait for tasks as well as for the hand-over.
- **Fix:** Unless it is given, a running task puts the deadline off. See [the notice](../using-the-notice.md).
- **Cost:** A task that hangs keeps its worker until SIGINT, SIGUSR1 or SIGKILL.
- **Test:** `tests/core/test_departure.py::test_sigterm_waits_for_a_long_task_and_saves_results_meanwhile`
