# A released job stays "running" in the history

Status: fixed

- **Found by:** `python -m simulator --effects --seed 25931`
- **Showed as:** a job's futures were released while a worker that was out of touch ran its tasks.
  Its record in the history said "running" for good.
- **Cause:** a job with no outcome counts as running while such runs go on. Its record is written when
  its last task is forgotten, which came first, and nothing wrote it again when they ended.
- **Fix:** the record of a job that has no tasks left does not wait for those runs, whose results
  can no longer count.
- **Cost:** none
- **Test:** `tests/sim/test_effects.py::test_what_ended_out_of_the_schedulers_sight_is_judged_rightly`
