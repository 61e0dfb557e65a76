# A second run updates a file again, if it rewrites all of it

Status: open

- **Found by:** an independent test of the fixes to idle statements and emptied files
- **Showed as:** A task with a large result reads a list, and writes it back with mode `w`, less one
  line. After a lost worker it succeeds, and two lines are gone. Likewise if it truncates the file in
  mode `a`. The release does both.
- **Cause:** A file that the last run emptied is the task's own, even if that run had read it first.
- **Next:** Note which older files a first run opens to read, and don't count those as made by it.
  Until then, have such a task return under 256 KiB.
- **Test:**
  `tests/task/test_fence.py::test_it_does_not_count_twice_in_a_file_that_it_reads_and_then_rewrites`
  and `::test_it_does_not_count_twice_in_a_file_that_it_reads_and_then_truncates`
