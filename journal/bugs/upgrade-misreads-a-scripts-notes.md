# After an upgrade, a script's next run crashes, or repeats its appends

Status: fixed

- **Found by:** an independent test of the operator's tools, which upgraded a cluster from commit 5f49bce7
- **Showed as:** A script with `--restarts` was running when the cluster stopped. Its next run raised `struct.error` at its first submission. If its tasks had been given 17 files, it exited with 0, and had appended to each twice.
- **Cause:** The notes on a script's files are in the journal. Each went from 32 bytes to 17, under the same format number. The older tasks also have no `WROTE` fact, so they count as having changed no file.
- **Fix:** The older notes are never opened. Tasks that came with them count as having changed anything, and as having added rows if they had any side effect.
- **Test:** `tests/upgrade/test_old_night.py::test_its_script_goes_on_or_is_refused_and_repeats_nothing`
