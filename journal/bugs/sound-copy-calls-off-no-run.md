# A sick machine's result was made again, though a healthy worker had fetched it since

Status: fixed

- **Found by:** the fault harness, in one of three runs of seed 8071335
- **Showed as:** `needless-run`. A result reached a healthy worker at 32.7 s, and its task ran again at 39.2. The answers were right, and only tasks with no side effects ran so.
- **Cause:** `calls_off` in `tasks/rescue.py` looked only at results with one holder. In another run of that seed it missed one that had been read back from its slow disk, as that machine's link was slow too. It was then made again on that very machine.
- **Fix:** Any holder calls the run off, unless the result is on its slow disk or it is suspended.
- **Test:** `tests/scenarios/test_verdicts.py::test_a_copy_that_has_reached_a_sound_worker_calls_off_a_second_run`, and the test after it
