# A script that removes its tasks' files just before it is lost does not get them again

Status: fixed

- **Found by:** losing scripts at once after each way of changing their tasks' files
- **Showed as:** A task writes a part, and the script reads the folder and empties it. The script is then lost. Its next run takes the task over, and finds no part, with no error. One that moves the file into place raises `FileNotFoundError` in every later run.
- **Cause:** The gate logged a removal on the script's worker, and the driver passed that on every 0.1 s, as did the script before each submission. A removal that had not reached the scheduler was lost with the worker. The window was longer while that worker was cut off.
- **Fix:** The first removal after a submission [waits until the scheduler has recorded it](../names-of-tasks.md#recording-a-removal-before-it-happens). If the driver can't have it recorded, the removal fails.
- **Test:** `tests/recall/test_removals.py::test_files_that_go_just_before_the_loss_are_written_again`
