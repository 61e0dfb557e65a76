# A sick machine's result is made again, though a healthy worker has fetched it since

Status: open

- **Found by:** the fault harness, in one of three runs of seed 8071335
- **Showed as:** `needless-run`. A result reached a healthy worker at 32.7 s, and its task ran again at 39.2. The answers were right, and only tasks with no side effects run so. Seed 8000026 sometimes breaks `redone` likewise, when a task ends just as the verdict falls.
- **Cause:** Probably `calls_off` in `tasks/rescue.py`, which ignores a second holder.
- **Fix:** None yet.
- **Test:** `tests/scenarios/test_verdicts.py::test_a_copy_that_has_reached_a_sound_worker_calls_off_a_second_run`
