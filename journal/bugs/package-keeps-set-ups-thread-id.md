# An installed package that asked for the thread's id in set-up gets that id in every slot

Status: fixed

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** In a task, its `get_ident()` differed from `main_thread().ident`, and was not in `sys._current_frames()`. Scratch files that it names by the id would be shared between slots.
- **Cause:** `task/process/thread_ids.py` kept the old answer for the whole package, so that connections bound to it stay usable.
- **Fix:** Every caller gets the task's own id. The one that set-up was given compares equal to it, so what is bound to that stays usable.
- **Cost:** In set-up the id is a subclass of `int`, which `yaml.safe_dump`, msgspec and `marshal` refuse. A task does not find what set-up filed in a dict under its id, nor does it on Dask.
- **Test:** `tests/cluster/test_shared_locks.py::test_a_package_that_asked_for_the_thread_id_in_set_up_gets_the_tasks`
