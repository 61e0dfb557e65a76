# A task with its own SIGTERM handler can keep part of a program's output

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** SIGTERM to all of a worker's processes ended the task's program. The task succeeded with what it had read.
- **Cause:** The task's handler replaces the gate's, which would have killed the run.
- **Fix:** The gate's handler is put in front of any that Python sets.
- **Cost:** A task with a handler and programs is killed by a signal from outside, and starts again.
- **Test:** `tests/cluster/test_process_state.py`
