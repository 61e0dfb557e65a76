# A cut-off worker's stale task truncated a finished file

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A worker was cut off during `to_csv`. The job finished elsewhere. The stale task
  then opened a finished file again, and was interrupted when the link healed, leaving part of the
  rows.
- **Cause:** Tasks ran on with no link and no limit, while the scheduler started them elsewhere.
- **Fix:** Tasks run under a lease (`core/worker/lease.py`, `core/scheduler/tasks/strays.py`). It counts
  from when the worker asked, so the clocks need not agree. The guard stops a tree whose lease has
  lapsed. The scheduler starts the task elsewhere only after that, and kills a superseded run
  without unwinding. It never adopts one, nor takes its first result, since the later run may have
  truncated the same file. Killing on a lapse was rejected: a scheduler's restart or a loaded
  machine would then repeat healthy tasks.
- **Cost:** Running tasks stand still from 3.5 s into a scheduler's absence until its recovery ends.
  A killed worker's tasks wait up to 4 s if its end can't be seen. A busy worker sends about two
  more messages a second, and the first task after 3.5 s of idleness waits one round trip.
- **Test:**
  `tests/cluster/test_fencing.py::test_a_cut_off_run_is_still_before_its_task_starts_elsewhere`. The
  simulator now fails any run that takes a step after its task has started elsewhere.
