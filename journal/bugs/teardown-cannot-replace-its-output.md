# A teardown that replaces an earlier run's output loses the old and the new

Status: open

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A plugin's `teardown` removes its output folder, makes it again and writes the tasks' rows there. If the folder was there, `mkdir` raises, the rows are lost, and the old folder is removed afterwards. One that removes a file and then appends keeps the old rows before the new. One that removes a lock file of its own set-up's making leaves it, so later repeats find it taken, and tasks run without the plugin's thread. All three worked before removals were withheld.
- **Cause:** `is_withheld` in gate/removals.c reports success for a removal that it has only noted, and the teardown goes on as if the name were free. The base then carries out the notes.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_teardown_cannot_replace_its_output.py`
