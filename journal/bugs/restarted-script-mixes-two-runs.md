# A restarted script clears again and skips its writers, or repeats them

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** A script emptied a file, dropped a SQLite table or withdrew a dataset in its second run, took the tasks that had filled it over, and exited with 0. So did one whose plugin did the clearing. Others appended their rows twice: after an unrelated upload, an actor, a use of `__file__`, a reader whose file a later task had grown, a staging folder that a task had removed, or `to_parquet(append=True)`.
- **Cause:** Each task was judged apart, from the paths in its arguments and their versions. That mixes two runs into a state that neither gives.
- **Fix:** A run [resumes whole, starts over whole, or fails](../resuming-scripts.md).
- **Test:** `tests/recall/test_restarts.py`, `tests/recall/test_random_restarts.py`
