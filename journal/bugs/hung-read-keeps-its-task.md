# A task with a large input stays on a worker whose disk has hung

Status: fixed

- **Found by:** an independent test of the fixes to spill disks and the cap
- **Showed as:** The read of a spilled input of 130 MiB hung on a worker of 256 MiB. After 20 s the
  input was made again on an idle worker, but the task stayed for all of the 100 s that the disk
  hung. With 60 MiB it finished in 20 s.
- **Cause:** From reading the code: a stalled worker keeps one task
  (`WorkerMachine._pause_changed`), and `READS_HUNG` hands back none. That task must fetch its
  input, and waits for the memory that the hung read still has.
- **Fix:** A hung disk, whether for reads or writes, hands back the whole queue and the tasks that
  wait for memory.
- **Cost:** A task that had begun starts again, with a warning.
- **Test:** `tests/cluster/test_sick_disks.py::test_a_task_with_a_large_input_leaves_a_hung_disk`
