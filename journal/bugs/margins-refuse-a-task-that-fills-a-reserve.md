# A task that filled 154 MiB on 32 threads was once refused under a cap of 256

Status: fixed

- **Found by:** a run on a busy machine. Sixty more tasks on four cores did not repeat it.
- **Showed as:** "needs 225 MiB or more", where the process held 168 to 176 MiB and the worker had 224 to give.
- **Cause:** Found by reading, so likely but not proved. Growth that no allocation announced earns two margins, the gate's and the guard's, of up to an eighth of the cap each. The guard's narrows to a thirty-second once a task is denied. It did so only at the guard's next look, and the worker could refuse the task before that.
- **Fix:** The sum that the worker reads narrows it at once. That task can then ask for at most about 216 MiB.
- **Test:** `tests/runtime/test_gate.py`

The gate's margin [still counts](sudden-growth-is-refused.md) against a denied task.
