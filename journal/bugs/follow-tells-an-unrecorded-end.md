# `--follow` shows output and ends that are not on record

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** `submit --follow --restarts 1` showed run 1 while the state disk was full. After a reboot it skipped run 2, and exited with 0.
- **Cause:** Reading gave bytes that the journal lacked, and the next run's output took their place. Of the ways to learn of a script's end, only `wait` waited for the journal.
- **Fix:** Reading and listing show a script and its output as they are on record.
- **Cost:** One write's delay. `--follow` pauses while the journal fails.
- **Test:** `tests/core/test_submitted_scripts.py::test_output_is_read_only_once_it_is_on_disk`, and `test_an_end_is_told_only_once_it_is_on_disk` beside it
