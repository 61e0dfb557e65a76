# A job's progress falls back when a slower stage begins

Status: open

- **Found by:** an independent test of the dashboard
- **Showed as:** A job of ten quick reads and ten slow fits went from 50% to 18%.
- **Cause:** Until one of a stage's tasks has finished, they are guessed to be like the others.
- **Fix:** Keeping the highest share so far was tried, and undone. An early guess then stuck, so a job with 8 of its 300 slow tasks done showed 68%. Such a guess could instead be shown as unknown.
- **Test:** `tests/observe/test_true_after_faults.py::test_progress_does_not_fall_back_at_a_slower_stage`
