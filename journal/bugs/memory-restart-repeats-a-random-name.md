# A restart for memory repeats the rows of an open file that has a random name

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** With no fault, two tasks that did not fit together each wrote a row to a new file named by `uuid4`, and kept it open. One was started again, so its row was in two files. Both futures succeeded, with only the general warning.
- **Cause:** [A change to an older file](memory-restart-repeats-an-update-in-place.md) bars a restart as it begins, but a new file counts only when it is closed. The next run is expected to write over it, and takes another name instead.
- **Fix:** [Any change to a file](memory-restart-repeats-an-update-in-place.md) bars a restart as it begins, whatever its name.
- **Test:** `tests/cluster/test_open_random_names.py`
