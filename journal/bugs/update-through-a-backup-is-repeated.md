# A script that starts over repeats an update that goes by way of a backup

Status: open

- **Found by:** an independent test of the fixes to writers and restarted scripts
- **Showed as:** A task renamed a file, read it under its new name, and wrote a new file under the old
  one with a row more. After starting over, the file had that row twice.
- **Cause:** A task counts as adding to a file if it reads and then changes one path. Here it reads
  one path, and makes a new file at another.
- **Fix:** None yet. Counting every older file that is moved and then read would refuse the scripts
  whose tasks claim their inputs so. The gate would have to list both names of a move. Write the new
  file beside the old one, and rename it over that.
- **Test:** `tests/recall/test_open_restarts.py::test_a_task_that_adds_to_a_file_by_way_of_its_backup`
