# A file on a tmpfs counts whole for each process that changes it

Status: fixed

- **Found by:** an independent test of the fix for overcharged files
- **Showed as:** Two tasks that ran on 0.3 fail with `TaskMemoryError` on a node of 256 MiB. One
  runs `cp` 200 times onto one file of 2 MiB, while another program puts 300 MiB on that tmpfs. The
  other adds a line to a log of 110 MiB there, closes it, and then takes 140 MiB.
- **Cause:** In `native/gate/files.c`, each process has its own table of what has been charged, and
  a file's size before the task is not known.
- **Fix:** The table is on the page that all of a task's processes share. Opening an older file for
  writing enters its size there first, so only what the task adds is charged.
- **Cost:** One `statx` for each file that a task opens for writing.
- **Test:** `tests/cluster/test_shared_memory.py`
