# An argument's copy that outlives its task saves nothing

Status: open

- **Found by:** a comparison of scripts with version 0.4
- **Showed as:** As in [the fixed case](stopped-copy-saves-nothing.md), but the copy is in a cycle, or is kept loaded for later tasks. The task succeeds, and there is only a message. Version 0.4 saved it.
- **Cause:** It is finalised when there is no task left to fail.
- **Fix:** Not tried. It needs a collection, and a check of kept values, before such a task's result is sent.
- **Cost:** none
- **Test:** `tests/cluster/test_lent_arguments.py::test_a_changed_copy_in_a_cycle_saves_or_fails_its_task`
