# A process that was about to be killed crashed its worker

Status: fixed

- **Found by:** several users' jobs, some with plugins, on real processes under faults
- **Showed as:** A healthy worker exited twice in two minutes, on an assertion that an ending process can't become idle.
- **Cause:** A process is silenced only as it is killed, at the worker's next step. Steps had come to be
  put off so that one serves several processes, and a message could arrive in between.
- **Fix:** The worker ignores the messages and the death of a process that it has decided to end.
- **Test:** `tests/core/test_admission.py::test_a_process_may_be_heard_of_between_the_decision_to_end_it_and_the_kill`
