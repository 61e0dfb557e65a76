# A resumed script that reads how much is left takes finished tasks for the rest

Status: open

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A script read a count from a file, and submitted that many equal tasks, each of which lowered it. The next run read two, took the two finished tasks over, and exited with 0.
- **Cause:** A later run reads what tasks have left, though its first run read it before them. Reads
  of a database, through s3fs or Dask, or by native code are not judged.
- **Fix:** For files that Python opens, and objects that boto3 or Arrow read: the run can't resume
  if a task that it has yet to come to has changed one. So it may still read what its finished
  stages wrote. The same for databases would refuse every script that begins with `CREATE TABLE IF
  NOT EXISTS`, and for Dask's readers every update in place. s3fs reads on its own thread, where the
  script's reads can't be told from Dask's. Give each task its item as an argument.
- **Test:** `tests/recall/test_open_restarts.py::test_a_task_for_each_item_that_a_table_counts`, and
  for files `tests/recall/test_unseen_changes.py`
