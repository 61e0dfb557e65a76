# `slackwater cancel` spared tasks whose futures had been dropped

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** With `submit(sum, map(...))`, it printed "Cancelled" and the map ran on.
- **Cause:** Only tasks with holds were cancelled.
- **Fix:** It also cancels the job's running tasks, and any that ever had a future.
- **Cost:** None.
- **Test:**
  `tests/client/test_cancelling.py::test_an_operator_stops_a_job_whose_futures_were_dropped`
