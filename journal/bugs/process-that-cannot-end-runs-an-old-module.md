# A process that can't end runs an edited module's old version for later jobs

Status: open

- **Found by:** an independent test of [what a job has imported](../what-a-job-has-imported.md)
- **Showed as:** A task imports a module in a process that holds a live object, or a plugin's thread. After an edit, later calls in that process run the old version, and those elsewhere the new one. A graph that uses both fails, and names the file.
- **Cause:** `Slot._execute` lets such a process go on although it has another version than its task. The live object may be made of that version, so importing afresh would mix the two.
- **Test:** `tests/recall/test_bystanders.py::test_a_process_that_cannot_end_runs_no_old_module_for_a_later_job`
