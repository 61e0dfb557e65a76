# A job waits for ever if only another team's workers hold its table

Status: fixed

- **Found by:** the simulator, with `--teams --seed 428`. It was in no release.
- **Showed as:** Queued tasks beside an idle worker, and no message.
- **Cause:** The worker left a lane to its table's holders, which would end it sooner. They were of
  another environment.
- **Fix:** Only holders of its own environment count as rivals.
- **Cost:** none
- **Test:** `tests/sim/test_teams.py::test_no_job_waits_for_a_worker_that_will_never_take_it`
