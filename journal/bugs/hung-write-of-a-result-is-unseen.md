# A disk that hangs as a task writes its result is not noticed

Status: fixed

- **Found by:** an independent test of the fixes to spill disks and the cap
- **Showed as:** A result of 140 MiB went straight to the disk of a worker of 256 MiB, and that disk
  hung. After 60 s the task had not moved to an idle worker, and `status` showed both as running.
- **Cause:** `Hangs` watches only the worker's own reads and writes. The task process writes such a
  result itself (`SpillFile.write` in `task/data/outputs.py`), and `WRITES_HUNG` hands back only tasks
  that wait for memory.
- **Fix:** A task process counts its calls to the spill disk on the gate's page, a MiB at a time.
  After 20 s in one, its task is handed back, and the worker stays paused until a write of its own
  has ended.
- **Cost:** That task starts again, with a warning.
- **Test:** `tests/cluster/test_sick_disks.py::test_a_task_leaves_a_disk_that_hangs_as_it_writes_its_result`
