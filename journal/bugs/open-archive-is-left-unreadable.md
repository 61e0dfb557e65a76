# A zip archive that a task leaves open is unreadable afterwards

Status: fixed

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** A `ZipFile` in a module had no directory once its process had ended.
- **Cause:** Its file was closed without the archive's own finaliser.
- **Fix:** Whatever has a finaliser and holds or names one of the process's open files is finalised first, outermost first.
- **Cost:** None.
- **Test:** `tests/cluster/test_process_state.py`, `tests/cluster/test_endings.py::test_a_native_writer_that_a_task_left_open_is_closed_with_its_process`
