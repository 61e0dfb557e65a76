# A job's progress falls back when a slower stage begins

Status: fixed

- **Found by:** an independent test of the dashboard
- **Showed as:** A job of ten quick reads and ten slow fits went from 50% to 18%.
- **Cause:** Until one of a stage's tasks has finished, they are guessed to be like the others.
- **Fix:** While over a fifth of the work left is such a guess, screens count tasks and give no share. Keeping the highest share so far was tried first, and undone. An early guess then stuck, so a job with 8 of its 300 slow tasks done showed 68%.
- **Cost:** A job shows no share until its main stages have begun. A few last tasks that are far slower than the rest can still lower it.
- **Test:** `tests/observe/test_true_after_faults.py::test_progress_does_not_fall_back_at_a_slower_stage`
