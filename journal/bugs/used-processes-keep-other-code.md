# Used processes kept an old upload, or another job's data or variables

Status: fixed

- **Found by:** an independent test of task processes and side effects
- **Showed as:** One `map` read both the old and the new data file. After uploads A, B and A, tasks ran B's pandas accessor. One user's upload undid what another's plugin had set, an edit missed a plugin's objects, and a real job wrote to a trial's table.
- **Cause:** One process served several versions by swapping `sys.modules`, which can't undo what an import did.
- **Fix:** A process serves one set of uploads, packages and variables for life. Where it can't, for set-up's modules and beside an unpicklable result, the module is reloaded in place. There, an installed module that has read another job's variable fails the task by name.
- **Cost:** Any user's upload gives later tasks new processes, which import and cache again.
- **Test:** `tests/cluster/test_import_path.py`
