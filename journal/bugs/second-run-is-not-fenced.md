# A second run was not fenced, and cleared finished output

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** No files or rows left after one killed worker, with no error, if the writers were
  in a later job, were two steps further on, or had finished before a restart.
- **Cause:** The scheduler guessed from the task's direct dependents whether anything had been
  written.
- **Fix:** Every second run of a finished task is fenced. The stamps of what its first run left are
  journalled, so it can still rewrite those after a restart. Tasks from state formats 1 to 4 have
  none, and may overwrite as they could then.
- **Cost:** A new fact in the state folder, of 8 bytes a file. A task that finished under format 5
  has no stamps, so if its result is lost it fails at its own files.
- **Test:** `tests/cluster/test_fenced_runs.py`
