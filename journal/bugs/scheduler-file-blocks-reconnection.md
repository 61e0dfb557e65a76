# A worker can't reconnect while the disk with its scheduler file hangs

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A worker with `--scheduler-file` loses its link while reads of that file hang. It
  never calls again, though the scheduler is at the address that it knows.
- **Cause:** `Schedulers.connect` waits for the file before each try, with no limit.
- **Fix:** not tried yet
- **Cost:** none
- **Test:**
  `tests/found/test_scheduler_file_blocks_reconnection.py::test_a_worker_comes_back_while_the_scheduler_file_hangs`
