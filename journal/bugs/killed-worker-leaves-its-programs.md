# A killed worker left its tasks' programs running

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `kill -9` of a worker whose task was in `subprocess.run`. The program ran on,
  uncounted, beside that of the task's second run: 606 MiB for a node of 512.
- **Cause:** Only the task process died with its worker.
- **Fix:** Each task process marks itself through its limit on file locks, which all its descendants
  inherit and Linux does not enforce. The guard kills all that have a mark of its worker's when the
  worker has gone (`native/gate/family.c`). If the guard is killed with the worker, nothing does.
- **Cost:** none
- **Test:** `tests/cluster/test_strays.py::test_a_program_ends_with_its_killed_worker`
