# A task is charged for files on a tmpfs that it did not write

Status: fixed

- **Found by:** an independent test of the fixes to spill disks and the cap
- **Showed as:** A task that rewrote one checkpoint of 1 MiB on a tmpfs failed with
  `TaskMemoryError` on a node of 256 MiB that held 34, once another program had put 300 MiB on that
  file system. So did a task that read a SQLite file of 110 MiB there, closed it, and then took 140
  MiB. Both ran on 0.3.
- **Cause:** `note_closing` in `native/gate/files.c` adds a file's whole size at each close of a
  writable descriptor, written or not. The only bound is the file system's growth, which includes
  others' files, and `used_before` takes the first file for new.
- **Fix:** A file counts only if it has changed since the task began, and once for each process that
  closes it. One that a rename replaces stops counting.
- **Cost:** A large file that was there before counts whole once the task has changed it.
- **Test:** `tests/cluster/test_shared_memory.py`
