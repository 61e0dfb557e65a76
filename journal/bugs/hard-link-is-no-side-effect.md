# A task that only made a hard link made it again

Status: fixed

- **Found by:** a check of second runs on real processes, over 54 ways of changing files and objects.
- **Showed as:** A finished task had linked an older file into a folder, and later work removed the link. When the task's large result was lost, the link came back.
- **Cause:** The gate counted the files that a task closed, removed or renamed, but not a new name for an older file. So the second run was no replay.
- **Fix:** `linkat` counts that as a change to the older file (`system/native/gate/fence.c`).
- **Test:** `tests/task/test_effects.py::test_a_writer_is_marked_and_the_next_task_is_not[hard link]`
