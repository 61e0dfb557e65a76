# A resumed script that reads how much is left takes finished tasks for the rest

Status: open

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A script read a count from a file, and submitted that many equal tasks, each of which lowered it. The next run read two, took the two finished tasks over, and exited with 0.
- **Cause:** Of a script's reads, only listings of local folders that have lost files are judged. Files, tables and buckets are not.
- **Fix:** None yet. Judging every read would keep a script from reading what its finished stages wrote, unless each task's changes were claimed with it. Give each task its item as an argument.
- **Test:** `tests/recall/test_open_restarts.py::test_a_task_for_each_item_that_a_file_counts`
