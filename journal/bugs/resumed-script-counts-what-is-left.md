# A resumed script that counts its tasks' files takes finished tasks for the rest

Status: open

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A script read a count, and submitted that many equal tasks, each of which lowered it. The next run read two, took the two finished tasks over, and exited with 0.
- **Cause:** A later run reads what tasks have left, though its first run read it before them.
- **Fix:** In part. A run can't resume if it reads what a task that it has yet to come to has changed: a
  file, by any code or program, an object, rows of a database, a service, a variable, a queue or a dataset.
  Nor may it end before it has come to all those tasks.
- **Left:** Asking which files exist, or how large they are, unless tasks have removed some from a
  folder that it lists. A listing does not show what the script does with it. Refusing those would refuse
  `read_csv("day/*.csv").to_parquet("day/out")`, and every header that is written only if it is missing.
  It takes tasks whose arguments don't say which item they are for. Give each task its item.
- **Tried:** Taking a listing for a read of each file in it. That refused the counts by `listdir` and by
  `glob`, but not one by `exists`. It also refused three of the five ordinary nights that resumed before:
  all that write beside their inputs. Undone. What would be exact is to hide the files of unreached tasks
  from listings and from `stat`, checked against the earlier run's answers. That is not built.
- **Test:** `tests/recall/test_open_restarts.py::test_a_task_for_each_file_that_is_still_missing`, and for
  the rest `tests/recall/test_whole_runs.py::test_it_does_not_go_by_what_its_tasks_have_left_to_do`
