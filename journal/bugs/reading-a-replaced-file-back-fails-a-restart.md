# A task that replaces a file and reads it back keeps its script from starting over

Status: open

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** The script failed with status 125, as if the task had added rows. So did one whose task replaced a file through h5py's mode `w`. The last release ran both again.
- **Cause:** `changed_files` in `task/effects/tracking.py` counts any older file that was both changed and read as added to, even if it was emptied before the read. The cause for h5py was not traced.
- **Test:** `tests/recall/test_replaced_files.py::test_a_task_that_replaces_a_file_and_reads_it_back_adds_nothing`
