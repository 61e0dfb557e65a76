# A second run updates a file again, if its first run created it

Status: open

- **Found by:** an independent test of the fixes to idle statements and emptied files
- **Showed as:** A task with a large result reads a list, and writes it back with mode `w`, less one
  line. After a lost worker it succeeds, and two lines are gone. Likewise if it truncates the file in
  mode `a`. The release does both.
- **Cause:** A file that the last run emptied is the task's own, even if that run had read it first.
- **Fixed in part:** A file or S3 object that a run had read or moved before it replaced it is not its
  own, so the second run is stopped before it writes there.
- **Left:** A counter that the first run found absent, and created. Stopping each second run that
  opens its own file before replacing it would also stop libraries that only look at its format.
- **Cost:** `DataLost` for a task that read an older file and then replaced it regardless.
- **Test:** `tests/task/test_fence.py::test_it_does_not_count_twice_in_a_file_that_it_reads_and_then_rewrites`
  and those after it, with one expected failure
