# A queued `once` task fails as its worker returns, if its user has a maximum

Status: open

- **Found by:** an independent test of the fix for [`--max-slots` as a worker returns](max-slots-is-passed-as-a-worker-returns.md)
- **Showed as:** A worker was cut off for 9 s, with `once` tasks in its queue. As it returned, one that had never begun
  failed with `KilledWorker`. Before that fix it ran, as it still does for a user with no maximum. Nothing is repeated, and `retry` runs it.
- **Cause:** `Claims._judge_run` recalls such a run as `is_extra`, which also orders it to stop. `Once.returned`
  takes a stopped run for one that may have begun.
- **Fix:** None yet. A `once` task that a worker still lists after its lease has run out could be recalled without that order.
- **Test:** `tests/core/test_recalled_once.py`
