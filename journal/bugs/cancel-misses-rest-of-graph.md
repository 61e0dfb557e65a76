# `slackwater cancel` misses the part of a graph that has not arrived

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A graph of 500,000 tasks is cancelled while it is still being sent. The command
  prints `Cancelled`, but the job runs on, with its side effects, and its future stays pending.
- **Cause:** `core/scheduler/clients/questions.py` cancels the tasks that are there, and nothing stops the
  job's later batches (`core/scheduler/clients/intake.py`).
- **Fix:** The cancellation is stored with the session, and later batches of that job are refused as
  cancelled, after a restart too.
- **Cost:** one more field in a session's row
- **Test:** `tests/client/test_reach_of_cancel.py::test_cancel_reaches_the_rest_of_a_graph`
