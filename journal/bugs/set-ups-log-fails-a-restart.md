# Set-up that begins a log afresh fails a restart

Status: fixed

- **Found by:** an independent test of the fixes to writers and restarted scripts
- **Showed as:** `client.run` opened `logging.FileHandler(path, "w")`, and tasks logged there and
  appended rows elsewhere. The next run failed with status 125.
- **Cause:** [Set-up may not empty](plugin-clears-before-it-is-judged.md) a file that the tasks changed.
- **Fix:** Such a handler appends instead, as it does in a task's second run.
- **Test:** `tests/recall/test_unseen_changes.py::test_set_up_that_begins_a_log_afresh_resumes`
