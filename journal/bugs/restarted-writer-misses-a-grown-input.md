# A restarted script does not repeat a task with side effects whose input file has grown

Status: fixed

- **Found by:** reading the rule for files that change between a script's runs
- **Showed as:** A task copies one file to another, and rows are then added to the first. The script's next run took the task over, so the copy lacked those rows.
- **Cause:** The client could not tell a file that a task added to, such as its log, from one that it only read. It took any file that had grown, appeared or gone for the tasks' work.
- **Fix:** The gate [lists the files that each task changes](../names-of-tasks.md#what-a-scripts-run-leaves), and the scheduler records them for the script. If no task changed the file, those that name it run again. If that can't be known, the submission raises and names the file. The guess is deleted.
- **Test:** `tests/recall/test_restarts.py::test_a_task_with_effects_runs_again_if_its_input_has_grown`, and the two after it
