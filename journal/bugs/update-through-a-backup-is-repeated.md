# A script that starts over repeats an update that goes by way of a backup

Status: fixed

- **Found by:** an independent test of the fixes to writers and restarted scripts
- **Showed as:** A task renamed a file, read it under its new name, and wrote a new file under the old
  one with a row more. After starting over, the file had that row twice.
- **Cause:** A task counts as adding to a file if it reads and then changes one path. Here it reads
  one path, and makes a new file at another.
- **Fix:** Tasks' reads no longer matter. Every change that a task leaves must be
  [one that the script clears](../resuming-scripts.md). That also ends an update that one task reads and another writes.
- **Test:** `tests/recall/test_clearing.py::test_one_clearing_is_no_cause_to_repeat_another_append`, and
  `tests/recall/test_whole_runs.py::test_one_task_reads_a_count_and_another_writes_it`
