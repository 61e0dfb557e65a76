# An argument's copy that outlives its task saves nothing

Status: fixed

- **Found by:** a comparison of scripts with version 0.4
- **Showed as:** As in [the fixed case](stopped-copy-saves-nothing.md), but the copy is in a cycle, or is kept loaded for later tasks. The task succeeds, and there is only a message. Version 0.4 saved it.
- **Cause:** It is finalised when there is no task left to fail.
- **Fix:** With no task to fail, a changed copy that may go on to save is not stopped. A collection before each such task's result would have given an error instead, but not for a copy that is kept loaded.
- **Cost:** Such a copy deletes what its `__del__` says, as in version 0.4 and on Dask.
- **Test:** `tests/cluster/test_lent_arguments.py::test_a_changed_copy_in_a_cycle_saves_or_fails_its_task`
