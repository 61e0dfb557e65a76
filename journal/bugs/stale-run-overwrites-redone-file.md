# A returning run overwrote a file from an older generation

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A frozen worker's unseeded model was made again, and both files from it were
  rewritten. The worker returned, and its old run wrote one of them from the first model.
- **Cause:** A returning run was stopped only if its task was forgotten or cancelled.
- **Fix:** Each task remembers where it was last sent, and any other run is killed before its worker
  gets a lease. The journal lists the workers that were given up, for a later scheduler. A task that
  was undone waits until its stopped run has ended.
- **Cost:** A task that is wanted again waits up to 5 s for its cancelled run to unwind.
- **Test:** `tests/core/test_strays.py::test_a_superseded_run_is_killed_and_never_adopted`
