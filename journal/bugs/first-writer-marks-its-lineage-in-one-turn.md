# The first writer after a wide shuffle stalls the scheduler

Status: fixed

- **Found by:** sampling the scheduler's turns in a join of 300,000 files
- **Showed as:** One turn of 0.2 to 0.35 s. It grew with the job, so it would have passed 0.5 s from about 500,000 files.
- **Cause:** All that a finished writer came from was marked at once, which is every source and regrouping.
- **Fix:** `BuiltOn` walks 20,000 inputs a turn, and no task is forgotten meanwhile. Whatever reads the mark, or saves a result that the walk may have yet to pass, first ends the walk.
- **Cost:** A second run that differs during those few turns still takes the rest in one.
- **Test:** `tests/core/test_long_lineage.py`
