# A short pause empties a job's folder, if the tasks that fill it are its outputs

Status: fixed

- **Found by:** an independent test of the fix for [put-off inputs](put-off-inputs-leave-files-deleted.md)
- **Showed as:** One task clears a folder, and 20 take it and write a file each. A client holds their results. Their worker is frozen until the first task has begun again elsewhere. All results are delivered, and the folder is empty. If the worker is killed instead, it is full.
- **Cause:** A task whose original is back, and which has no run of its own to finish, is never sent (`Reruns.is_spared`, in `core/scheduler/tasks/outcomes.py`), though it follows from a second run that has begun.
- **Fix:** The clearing's result is [kept](../finished-work.md), so it does not run again. One too large for that is killed before it removes a file.
- **Cost:** none
- **Test:** `tests/cluster/test_rewritten_files.py::test_a_folder_is_never_cleared_again`
