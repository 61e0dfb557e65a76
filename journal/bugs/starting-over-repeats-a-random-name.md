# A script that starts over repeats files that its tasks name at random

Status: open

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A script emptied one file, and its task also wrote a part under a random name. After starting over there were two parts.
- **Cause:** A new file counts as one that a repeat would replace. Nothing shows that its name was drawn.
- **Fix:** None yet. Counting every new file as an addition would refuse every script that clears only some of its output. Name the files after their inputs, or remove their folder first.
- **Test:** `tests/recall/test_open_restarts.py::test_a_file_with_a_random_name_is_written_once`
