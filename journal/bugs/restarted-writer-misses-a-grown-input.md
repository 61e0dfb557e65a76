# A restarted script does not repeat a task with side effects whose input file has grown

Status: fixed

- **Found by:** reading the rule for files that change between a script's runs
- **Showed as:** A task copies one file to another, and rows are then added to the first. The script's next run took the task over, so the copy lacked those rows.
- **Cause:** The client could not tell a file that a task added to, such as its log, from one that it only read. It took any file that had grown, appeared or gone for the tasks' work.
- **Fix:** A run that resumes gives [the answer of one that was never lost](../resuming-scripts.md), which misses rows that others add later too. If the script itself has changed the input, it does not resume.
- **Test:** `tests/recall/test_restarts.py::test_an_input_that_the_script_has_changed_makes_it_start_over`
