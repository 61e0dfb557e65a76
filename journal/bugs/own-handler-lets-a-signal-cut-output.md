# A task with its own SIGTERM handler can keep part of a program's output

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** SIGTERM to all of a worker's processes ended the task's program. The task succeeded with what it had read.
- **Cause:** The task's handler replaces the gate's, which would have killed the run.
- **Fix:** Not tried. Have the gate's handler run before the task's.
- **Cost:** None.
- **Test:** `tests/cluster/test_process_state.py`
