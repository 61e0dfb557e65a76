# `status` called a result stored before the journal did, so a takeover could lose it

Status: fixed

- **Found by:** reading the tests of takeovers for what could have caused a `ResultDiverged` that was seen once. Sixty runs of them and 120 simulated takeovers did not repeat it, so this is the likely cause, and not a proven one
- **Showed as:** With the journal held up, `status` said that the store had a published result, and that none was still to come. If the leader and the result's worker died then, the next leader knew no such object.
- **Cause:** It counted the scheduler's own records. Workers' copies were rightly kept until the journal had the row.
- **Fix:** An object counts once its row is on disk, and on the standbys.
- **Test:** `tests/core/test_store_status.py`
