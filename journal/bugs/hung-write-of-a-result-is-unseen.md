# A disk that hangs as a task writes its result is not noticed

Status: open

- **Found by:** an independent test of the fixes to spill disks and the cap
- **Showed as:** A result of 140 MiB went straight to the disk of a worker of 256 MiB, and that disk
  hung. After 60 s the task had not moved to an idle worker, and `status` showed both as running.
- **Cause:** `Hangs` watches only the worker's own reads and writes. The task process writes such a
  result itself (`SpillFile.write` in `task/outputs.py`), and `WRITES_HUNG` hands back only tasks
  that wait for memory.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_hung_write_of_a_result_is_unseen.py`
