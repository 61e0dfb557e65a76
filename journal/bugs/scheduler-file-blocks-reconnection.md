# A worker can't reconnect while the disk with its scheduler file hangs

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A worker with `--scheduler-file` loses its link while reads of that file hang. It
  never calls again, though the scheduler is at the address that it knows.
- **Cause:** `Schedulers.connect` waits for the file before each try, with no limit.
- **Fix:** A try waits for the file for 1 s. A late read is left to end by itself, and the known
  addresses are called meanwhile.
- **Cost:** none
- **Test:**
  `tests/client/test_broken_links.py::test_a_worker_comes_back_while_the_scheduler_file_hangs`
