# A script that starts over takes names and sizes from the lost run's output

Status: open

- **Found by:** an independent test of restarted scripts
- **Showed as:** A script listed a folder for its latest version, 1, removed the folder, and had a task write the next. After a restart it started over and exited with 0, with version 3 in place of 2. A value taken from a file's size also went up twice.
- **Cause:** In `client/changes.py`, only opening or moving a file counts as using it. A listing does not, and the driver hears of no `stat`. Both are also how scripts find what to clear, so counting them all would refuse those.
- **Fix:** None yet. It is a gap in [the check for reads before a clearing](starting-over-reads-the-lost-runs-output.md).
- **Test:** `tests/recall/test_lost_output_reused.py::test_nor_are_the_names_in_a_folder` and `test_nor_is_its_size`
