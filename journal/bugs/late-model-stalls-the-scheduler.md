# A large model after a shuffle stalls the scheduler

Status: fixed

- **Found by:** a review of the night at its real width
- **Showed as:** With 2,000 stand-ins that awaited a model of 2 GB, the scheduler stood still for 3.8 s.
- **Cause:** For each waiting task it compared 256 thieves, and only then found that a task which gathers may not move.
- **Fix:** It asks that first. The longest stall was then 0.5 s.
- **Cost:** none
- **Test:** `tests/core/test_teams.py::test_no_thief_is_sought_for_a_task_that_gathers_while_its_model_comes`
