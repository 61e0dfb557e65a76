# A result that returns is used while its inputs' tasks are rewriting their files

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A job's inner tasks write files, and its last one returns a list of them. That
  result's worker is frozen for over 4 s, and returns. A task that takes the list reads half of the
  rows, with no error.
- **Cause:** The writers are run again to remake the list. `Reruns.holds_up` keeps an original back
  only for its own task's second run, so the list is ready while theirs are under way.
- **Fix:** An original is also held up while any task that it waits for has an unfinished second
  run, with the same bound for each of those. Its own task is then not run again.
- **Cost:** The inputs that had begun again, and what follows from them, are finished first.
- **Test:** `tests/cluster/test_rewritten_files.py::test_a_reader_of_a_jobs_files_finds_every_row`
