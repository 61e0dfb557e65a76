# A script that starts over repeats files that its tasks name at random

Status: open

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A script emptied one file, and its task also wrote a part under a random name. After starting over there were two parts.
- **Cause:** A new file counts as one that a repeat would replace, unless something shows that its
  name was drawn. Nothing does for the time, a process's id, `random` or `tempfile`.
- **Fix:** For `uuid4`, `secrets` and `os.urandom`: the gate remembers how a task's draws began, and
  a file or object that it leaves with one in its name counts as an addition. The script is refused
  unless it clears those. Counting every new file would refuse every script that clears only some of
  its output, and counting exclusive creations every one that leaves a temporary file. Name the
  files after their inputs, or remove their folder first.
- **Test:**
  `tests/recall/test_open_restarts.py::test_a_file_that_is_named_after_the_time_is_written_once`,
  and for draws `tests/recall/test_unseen_changes.py`
