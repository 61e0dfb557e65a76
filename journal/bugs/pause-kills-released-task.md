# A worker's pause kills a running task whose future was dropped

Status: no bug

- **Found by:** an independent test of the core
- **Showed as:** A task is writing a file, and its future is dropped, so it should finish. Its
  worker is frozen for 6 s. When that returns the run is killed, with no `finally` blocks, and is
  not started again. The file stays half written.
- **Cause:** The task is forgotten once its worker is written off, and its stray with the lease.
  `Strays.found` takes a run that it does not know for a superseded one.
- **Fix:** None is wanted. A user who gives up on a frozen task often submits the same write again.
  A second tester let the old run go on, and it overwrote the finished file. The test now demands
  that the file stays, and the manual says that such a run is lost with its worker.
- **Cost:** none
- **Test:** `tests/cluster/test_held_results.py::test_a_dropped_task_on_a_paused_worker_leaves_its_successors_file_alone`
