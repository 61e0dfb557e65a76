# A finished export is cleared again after a full state disk and a restart

Status: fixed

- **Found by:** the record checker, with a state disk that another program kept full
- **Showed as:** A job cleared a folder and filled it, and its client got the result and closed. The scheduler was restarted before its disk took writes again. The clearing ran a second time, with 21 of its 30 writers before the client's grace ended. Nobody got an error.
- **Cause:** No result waited for a failing disk. Workers' last 1,024 reports usually make up for that, but another job's small tasks had pushed these out.
- **Fix:** Once a marked task has finished, its client's results wait until that is on record, however long the disk fails. Other clients' results still pass.
- **Cost:** Such a client waits for the disk to be mended. Work that finished meanwhile may still run again after a restart, like unfinished work. So may a job that was fired and forgotten, and one whose effects were not seen. Stopping all tasks would prevent that, but a full disk would then stop the night.
- **Since then:** [Every result waits](delivered-task-runs-again.md), marked or not, and [those reruns](unrecorded-finishes-run-again.md) are fixed. See also [the like after a restored backup](restored-job-is-cut-short.md).
- **Test:** `tests/core/test_on_record.py`
