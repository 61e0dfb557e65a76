# A restarted script does not repeat a task with side effects whose input file has grown

Status: open

- **Found by:** reading the rule for files that change between a script's runs
- **Showed as:** A task copies one file to another, and rows are then added to the first. The script's next run takes the task over, so the copy lacks those rows, as it would have had the script never been lost.
- **Cause:** The client can't tell a file that a task added to, such as its log, from one that it only read. Repeating the task in both cases would add every row twice. Dask's readers are not affected, nor tasks without side effects.
- **Fix:** None yet, but the run's output names the file. Next: have the gate list the older files that a task writes, and record those, since a list of reads is [not enough](../names-of-tasks.md#what-a-scripts-run-leaves). Until then, pass the input's size as an argument.
- **Test:** `tests/recall/test_restarts.py::test_a_task_with_effects_runs_again_if_its_input_has_grown`
