# A plain merge crashes the scheduler, and its state folder never opens again

Status: fixed

- **Found by:** an independent test of the scheduler's core
- **Showed as:** `small.merge(large, "left")` raised `TypeError: not a result` in a scheduler that had seen no exchange. One that had accepted the batch, and then failed at every start, as did its standbys.
- **Cause:** The table passed a task's inputs on its stack of owned references. The first use of an attribute in a process put three more there. Any exception in a replay was final.
- **Fix:** Inputs are passed in a list, and nothing reads that stack by position. An exception while a batch's tasks or facts are read sets only that batch aside: its copies are used, its tasks fail by name rather than run, and its rows stay.
- **Cost:** A list for each task that is made.
- **Test:** `tests/core/test_replay.py`, `tests/sim/test_cold_replay.py`
