# A worker that starts again with the same cap lacks some of its results

Status: fixed

- **Found by:** an independent test of workers, spilling and the store
- **Showed as:** A worker of 128 MiB wrote out 110,000 results and exited with 0. The next listed 99,400, and logged nothing.
- **Cause:** A start listed only what half of its memory could hold, in case the cap had shrunk. A running worker holds more.
- **Fix:** The spill folder notes the cap, and a start lists everything unless that has shrunk. If it has, the log says so.
- **Cost:** One more small file in the spill folder. A folder without it keeps the old limit.
- **Test:** `tests/runtime/test_spill.py`
