# The children of a superseded run go on, and truncate the files of a job that has returned

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task calls `to_csv` on the cluster, and its worker is frozen. It starts again
  elsewhere and submits its children again, while the first ones run on healthy workers. One of
  those opens a file that the second has finished, and the job returns. When the worker thaws, that
  child is stopped in mid-write: 83,650 of 150,000 rows were left, for good and in silence.
- **Cause:** A lease holds only the parent still. Its children belong to its client's session, which
  lasts until its process is seen to end or `client_grace` passes. Nothing stops them before the
  parent starts again.
- **Fix:** Each task names the task that submitted it. Before a run that never ended is replaced,
  its children and theirs are released and stopped, and the new run waits until they have ended
  (`core/scheduler/tasks/offspring.py`). Children that were fired and forgotten, or that others want, are
  spared.
- **Cost:** The new run starts up to 5 s later, as its children unwind.
- **Test:** `tests/cluster/test_rewritten_files.py::test_a_child_of_a_superseded_run_does_not_touch_a_finished_file`
