# An installed package that asked for the thread's id in set-up gets that id in every slot

Status: open

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** In a task, its `get_ident()` differed from `main_thread().ident`, and was not in `sys._current_frames()`. Scratch files that it names by the id would be shared between slots.
- **Cause:** `task/thread_ids.py` keeps the old answer for the whole package, so that connections bound to it stay usable.
- **Fix:** None yet. Next: keep it only for the modules that asked, or only while an object holds it. Use `threading.get_native_id()` meanwhile.
- **Test:** `tests/cluster/test_shared_locks.py::test_a_package_that_asked_for_the_thread_id_in_set_up_gets_the_tasks`
