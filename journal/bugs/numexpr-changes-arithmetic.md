# With numexpr installed, a frame's arithmetic differed from one machine's

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `int32 * 5000` became `int64`, and `float32(0.1) > 0.1` was true, until the process
  happened to run a reduction.
- **Cause:** Importing `dask.dataframe` turns numexpr off, and a payload does not import Dask.
- **Fix:** A step says whether its client's pandas would use numexpr, and the task process sets that
  before it runs (`system/arithmetic.py`). Steps stored by 0.3 run without it.
- **Cost:** A few microseconds a step, in a process that has imported pandas. Set-up can no longer
  choose that option for tasks.
- **Test:** `tests/client/test_arithmetic.py`
