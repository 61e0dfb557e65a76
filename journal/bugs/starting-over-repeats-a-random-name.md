# A script that starts over repeats files that its tasks name at random

Status: fixed

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A script emptied one file, and its task also wrote a part under a random name. After starting over there were two parts.
- **Cause:** A new file counts as one that a repeat would replace, unless something shows that its
  name was drawn. Nothing does for the time, a process's id, `random` or `tempfile`.
- **Fix:** A script starts over only if it clears [all that its tasks have left](../resuming-scripts.md), whatever
  the names. An earlier fix took a name for random if four bytes of it matched one of the task's draws. That
  missed the time, a process's id and `tempfile`, and is gone.
- **Test:** `tests/recall/test_unseen_changes.py::test_files_that_it_does_not_clear_are_written_once`, and
  `tests/recall/test_whole_runs.py`
