# A script started in a used process, outlived its worker, or hung behind a plugin

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A script had the folder and variables of another user's task, and overwrote that user's file. One took the process of an unpicklable result, and survived its cancellation. One wrote beside its own second run, after its worker and guard were killed. One waited for ever after an operator's plugin.
- **Cause:** Its driver was placed as any task is, only the guard killed it, and it kept its user's line from beginning again.
- **Fix:** A driver gets a process that has run nothing, and runs nothing afterwards. The kernel kills the script with that process. A line begins again without waiting for drivers.
- **Cost:** A new process for each script. If the guard is killed too, the script's own children are not ended.
- **Test:** the last three in `tests/cli/test_submit.py`
