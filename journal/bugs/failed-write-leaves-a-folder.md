# A failed write leaves a hidden folder beside its file

Status: fixed

- **Found by:** a run of CI, and then 3 of 633 repeats of that test on busy cores
- **Showed as:** After a partition of `to_csv(single_file=True)` had raised, the old file was whole, but an empty `.slackwater-…` folder lay beside it.
- **Cause:** The clean-up ran while the write's other steps were still being stopped, so the first step could make its folder or ledger afterwards. One that was killed between its two `mkdir`s left the outer folder, which the clean-up skipped.
- **Fix:** The client asks the scheduler to say when its stopped writers have ended, and only then cleans up, or at once after a second Ctrl-C. That also removes an empty outer folder.
- **Cost:** A failed write's error can come 5 s later, if another step has a file half written. The protocol has one more question.
- **Test:** `tests/core/test_stopped_writers.py`, `tests/libraries/test_appending.py::test_a_failed_write_is_cleared_only_once_its_other_steps_have_ended` and `test_a_write_that_was_stopped_as_it_began_leaves_no_folder`
