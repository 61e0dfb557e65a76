# After a restart or a pause, a cancellation leaves some tasks running

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A graph's output is cancelled while the scheduler restarts, or while the worker of
  an inner task is frozen. That task then goes on, and keeps its slot until it or its client ends.
  After a restart, `slackwater cancel` also says that a job is cancelled already, though a task
  whose future was dropped still runs.
- **Cause:** Such a run comes back as a stray. `Strays._is_unwanted` sees a cancellation only on the
  task itself, and `call_off_inputs` records none on inner tasks. A job's cancellation looks at
  tasks, and not at strays.
- **Fix:** A stray of a cancelled graph is stopped unless something needs it. A job with a stray
  counts as running, and cancelling it stops that.
- **Cost:** None.
- **Test:** `tests/client/test_reach_of_cancel.py`
