# `gather(map(simulate, ...))` failed when a worker was lost

Status: fixed

- **Found by:** killing one worker of three in the middle of 60 unseeded calls
- **Showed as:** `ResultDiverged` in five runs of six, where 0.4 recovered in all. So did a `persist`
  with a column of times.
- **Cause:** Every finished result with a future had to stand, though the program had looked at none.
- **Fix:** When such a result is lost, the scheduler asks its client (`core/scheduler/tasks/unseen.py`). If no
  status, wait, callback or read has shown the finish, the future is pending again, and may differ.
  A wait for all looks only once all have finished, `as_completed` as it yields, and an executor as it fetches.
- **Not chosen:** Letting it differ while its siblings still run. A program may wait for one future and
  then change its source.
- **Still fails:** If the second run ends before the client answers, if the scheduler was lost too, or
  if a held result that came from it is still there.
- **Test:** `tests/cluster/test_unseen_results.py`
