# An annotation was lost between two rechunks

Status: fixed

- **Found by:** an independent review of the promises
- **Showed as:** Two thirds of the calls that asked for a GPU ran on workers with none.
- **Cause:** The steps between two exchanges and the task that takes both were moved into that task,
  whatever their options.
- **Fix:** A step with an annotation or a mark of its own stays a task.
- **Cost:** Its result is stored.
- **Test:** `tests/graph/test_own_options.py`
