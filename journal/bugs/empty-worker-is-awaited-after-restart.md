# After a scheduler's restart, a lost result waits for a silent worker that never had any

Status: fixed

- **Found by:** a reading of a fix
- **Showed as:** A worker with no results is frozen or cut off for good, and the scheduler restarts
  within 10 minutes. Another worker then dies with a result that can't be made again. What needs it
  waits until `slackwater retire --gone`, where it would otherwise give `ResultDiverged` at once.
  If none of it had been delivered, so that it can be made again, that begins 30 s late.
- **Cause:** Such a worker keeps its row in the journal, as a place for a stopping worker's results.
  `Absences.restarted` takes every absent worker with a row to have every needed result.
- **Fix:** An absent worker's row says when it has no result that is needed. After a restart it is then awaited only as a place for a stopping worker's results.
- **Cost:** none
- **Test:** `tests/cluster/test_awaited_workers.py::test_a_lost_result_does_not_wait_for_it`
